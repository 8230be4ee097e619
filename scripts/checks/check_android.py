#!/usr/bin/env python3
"""Shrinks the library with R8, and runs it in a fleet of JVM nodes on loopback: on Android's runtime, or else on a JVM.

The node catches up on 36,000 messages, posts, is killed, resumes and uses a private channel. Linux on x86-64 only.

RUNTIME_DIRECTORY is a Linux host build of ART with dalvikvm.sh, which sets the boot class path and executes dalvikvm
with its arguments, and core-classes.jar, the class files of libcore. The tested one was built from Debian 11's
android-platform-art and android-platform-libcore 10.0.0+r36. It has the JIT compiler and no boot image. Its class
library has a few additions that the API check keeps the library from using, and FileDescriptor.fd and
com.android.okhttp for Conscrypt.
"""

import argparse
import os
import re
import select
import shutil
import subprocess
import sys
import time
import zipfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))

from cluster import LOOPBACK_HOST, Cluster, require_condition

REPOSITORY = Path(__file__).resolve().parents[2]
CLI_JAR = REPOSITORY / "baltic-cli/target/baltic/lib/baltic.jar"
JAVA = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
R8_ARTIFACT = "com.android.tools:r8:9.6.3:jar"
# The newest version that is published for Android. Its native library needs Android's C library, so ART gets the Linux build's.
CONSCRYPT_ANDROID_ARTIFACT = "org.conscrypt:conscrypt-android:2.7.0:aar"
CONSCRYPT_LINUX_ARTIFACT = "org.conscrypt:conscrypt-openjdk-uber:2.7.0:jar"
MIN_API_LEVEL = 29
NATIVE_LIBRARY_PATTERN = re.compile(r".*conscrypt.*linux-x86_64\.so|linux/amd64/libzstd.*\.so")
# These describe the input jars, so they are invalid in the merged one. Android's packager drops them too.
STALE_ENTRY_PATTERN = re.compile(r"META-INF/([^/]+\.(SF|RSA)|INDEX\.LIST)")
TIMEOUT_S = 120

# The last author's payloads are compressible, so that the receiver needs Zstandard.
AUTHOR_POST_COUNTS = (20_000, 10_000, 5_000, 1_000)
BACKLOG_COUNT = sum(AUTHOR_POST_COUNTS)
BATCH_POST_COUNT = 500


class NodeProcess:
    """Runs android/ScriptedNode.java with runtime_command. The node starts offline."""

    def __init__(self, runtime_command: list[str], data_directory: Path, address: str, contact: str, is_phone: bool):
        authority = data_directory.parent / "authority"
        device_class, reachability = ("phone", "FIREWALLED") if is_phone else ("laptop", "PUBLIC")
        run_cli("device", "enroll", "--deployment", authority, "--data", data_directory, "--class", device_class)
        self._command = [*runtime_command, "ScriptedNode", str(data_directory), address, contact, reachability]
        self._name = data_directory.name

    @contextmanager
    def run_process(self) -> Iterator[None]:
        """Ends the process with SIGKILL, unless close_node was called."""
        self._phase_start_s, self._phase_start_cpu_s = time.monotonic(), 0.0
        environment = {**os.environ, "BALTIC_LAN_DISCOVERY": "off"}
        pipe = subprocess.PIPE
        with subprocess.Popen(self._command, stdin=pipe, stdout=pipe, env=environment, bufsize=0) as self._process:
            try:
                self._read_reply("start")
                yield
            finally:
                self._process.kill()

    def run_command(self, *words: object) -> str:
        command = " ".join(map(str, words))
        self._process.stdin.write(f"{command}\n".encode())
        return self._read_reply(command)

    def require_reply(self, expected: object, *words: object) -> None:
        reply = self.run_command(*words)
        require_condition(reply == str(expected), f"{self._name} answered {words} with {reply}, expected {expected}")

    def _read_reply(self, command: str) -> str:
        is_readable = select.select([self._process.stdout], [], [], TIMEOUT_S)[0]
        require_condition(is_readable, f"{self._name} did not answer '{command}' within {TIMEOUT_S} s")
        reply = self._process.stdout.readline().decode().strip()
        require_condition(reply, f"{self._name} exited during '{command}'")
        return reply

    def save_posts(self, from_index: int, to_index: int, is_compressible: bool = False) -> None:
        for index in range(from_index, to_index, BATCH_POST_COUNT):
            self.run_command("post", index, min(index + BATCH_POST_COUNT, to_index), is_compressible)
            self.run_command("await-saved")

    def close_node(self) -> None:
        self._process.stdin.close()
        exit_code = self._process.wait(TIMEOUT_S)
        require_condition(exit_code == 0, f"{self._name} closed with exit code {exit_code}")

    def read_process_file(self, name: str) -> str:
        return Path(f"/proc/{self._process.pid}/{name}").read_text()

    def report_phase(self, description: str) -> None:
        """Prints the wall and CPU time since the previous report, and the process's peak resident memory."""
        user_ticks, system_ticks = self.read_process_file("stat").rpartition(")")[2].split()[11:13]
        now_s, cpu_s = time.monotonic(), (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")
        peak_kib = int(self.read_process_file("status").partition("VmHWM:")[2].split()[0])
        print(
            f"  {description:<46}{now_s - self._phase_start_s:6.2f} s{cpu_s - self._phase_start_cpu_s:7.2f} s CPU"
            f"{peak_kib / 1024:6.0f} MiB peak RSS",
            flush=True,
        )
        self._phase_start_s, self._phase_start_cpu_s = now_s, cpu_s


def run_cli(*arguments: str | Path) -> None:
    subprocess.run([*JAVA, "-cp", CLI_JAR, "io.balticrelay.cli.Main", *arguments], check=True, stdout=subprocess.DEVNULL)


def run_maven(*arguments: str) -> None:
    subprocess.run(["mvn", "-q", "-B", "-Dquick", *arguments], check=True, cwd=REPOSITORY)


def fetch_artifact(artifact: str, output_directory: Path) -> Path:
    _, name, version, extension = artifact.split(":")
    path = output_directory / f"{name}-{version}.{extension}"
    if not path.exists():
        run_maven("-N", "dependency:copy", f"-Dartifact={artifact}", f"-DoutputDirectory={output_directory}")
    return path


def get_library_jars() -> list[str]:
    """Returns baltic-node and its run-time dependencies."""
    target = REPOSITORY / "baltic-node/target"
    node_jar = max(set(target.glob("baltic-node-*.jar")) - set(target.glob("*-tests.jar")), key=os.path.getmtime)
    return [str(node_jar), *(target / "classpath").read_text().split(os.pathsep)]


def build_framework(r8_jar: Path, output_directory: Path) -> None:
    """Writes framework.jar, the dex of android/framework: the classes that Conscrypt needs and a bare runtime lacks."""
    class_directory = output_directory / "framework"
    sources = (REPOSITORY / "scripts/checks/android/framework").glob("*.java")
    subprocess.run(["javac", "--release", "8", "-d", class_directory, *sources], check=True)
    d8_command = ["java", "-cp", r8_jar, "com.android.tools.r8.D8", "--min-api", str(MIN_API_LEVEL)]
    subprocess.run([*d8_command, "--output", output_directory / "framework.jar", *class_directory.rglob("*.class")], check=True)


def build_application(runtime_directory: Path | None, output_directory: Path) -> None:
    """Writes ScriptedNode.class, shrunk.jar and the native libraries in jni/ to output_directory."""
    classpath_arguments = ["dependency:build-classpath", "-DincludeScope=runtime", "-Dmdep.outputFile=target/classpath"]
    run_maven("-Dmaven.test.skip", "-Drelease.skip", "package", *classpath_arguments)
    r8_jar = fetch_artifact(R8_ARTIFACT, output_directory)
    jars = [jar for jar in get_library_jars() if not Path(jar).name.startswith("conscrypt")]
    jars.append(str(fetch_artifact(CONSCRYPT_LINUX_ARTIFACT, output_directory)))
    source = REPOSITORY / "scripts/checks/android/ScriptedNode.java"
    subprocess.run(["javac", "--release", "17", "-cp", os.pathsep.join(jars), "-d", output_directory, source], check=True)
    rules = output_directory / "application.pro"
    # An application is compiled against Android's framework, which core-classes.jar lacks.
    rules.write_text("-keep class ScriptedNode { public static void main(java.lang.String[]); }\n-dontwarn android.**\n")
    r8_command = ["java", "-cp", r8_jar, "com.android.tools.r8.R8", "--release", "--pg-conf", rules]
    program_jars = jars
    if runtime_directory:
        with zipfile.ZipFile(fetch_artifact(CONSCRYPT_ANDROID_ARTIFACT, output_directory)) as archive:
            program_jars = [*jars[:-1], archive.extract("classes.jar", output_directory)]
            r8_command += ["--pg-conf", archive.extract("proguard.txt", output_directory)]
        r8_command += ["--min-api", str(MIN_API_LEVEL), "--lib", runtime_directory / "core-classes.jar"]
        build_framework(r8_jar, output_directory)
    else:
        r8_command += ["--classfile", "--lib", Path(shutil.which("javac")).resolve().parent.parent]
    subprocess.run([*r8_command, "--output", output_directory / "r8.jar", output_directory / "ScriptedNode.class", *program_jars], check=True)
    with zipfile.ZipFile(output_directory / "r8.jar") as r8_output, zipfile.ZipFile(output_directory / "shrunk.jar", "w") as shrunk:
        for entry in r8_output.infolist():
            if not STALE_ENTRY_PATTERN.fullmatch(entry.filename):
                shrunk.writestr(entry, r8_output.read(entry))
    (output_directory / "jni").mkdir(exist_ok=True)
    for jar in jars:
        with zipfile.ZipFile(jar) as archive:
            for name in filter(NATIVE_LIBRARY_PATTERN.fullmatch, archive.namelist()):
                file_name = "libconscrypt_jni.so" if runtime_directory and "conscrypt" in name else Path(name).name
                (output_directory / "jni" / file_name).write_bytes(archive.read(name))


def check_catch_up(phone: NodeProcess) -> None:
    with phone.run_process():
        phone.report_phase("start with an empty store")
        phone.run_command("connect")
        phone.run_command("read", BACKLOG_COUNT)
        phone.report_phase(f"join, fetch and read {BACKLOG_COUNT:,} messages")
        for library in ("libconscrypt", "libzstd-jni"):
            require_condition(library in phone.read_process_file("maps"), f"{library} was not loaded")
        phone.close_node()


def check_recovery(phone: NodeProcess, fleet: list[NodeProcess]) -> None:
    """Kills phone during its catch-up, and again while it has unsaved posts."""
    offset = BACKLOG_COUNT // 10
    with phone.run_process():
        phone.run_command("connect")
        cursor = phone.run_command("read", offset)
    with phone.run_process():
        stored_count = int(phone.run_command("count-messages"))
        phone.report_phase(f"restart after SIGKILL with {stored_count:,} messages")
        phone.require_reply(cursor, "read", offset)
        phone.run_command("connect")
        cursor = phone.run_command("read", BACKLOG_COUNT)
        phone.report_phase("rejoin, fetch the remainder and read all")
        phone.save_posts(0, 1)
        phone.report_phase("save the first post")
        phone.run_command("disconnect")
        phone.run_command("post", 1, 1 + BATCH_POST_COUNT, False)
    fleet[0].save_posts(AUTHOR_POST_COUNTS[0], AUTHOR_POST_COUNTS[0] + BATCH_POST_COUNT)
    total_count = BACKLOG_COUNT + 1 + 2 * BATCH_POST_COUNT
    with phone.run_process():
        phone.require_reply(BATCH_POST_COUNT, "count-unsaved")
        phone.report_phase(f"restart after SIGKILL with {BATCH_POST_COUNT} unsaved posts")
        phone.require_reply(cursor, "read", BACKLOG_COUNT)
        phone.report_phase(f"read {BACKLOG_COUNT:,} messages offline")
        phone.run_command("connect")
        phone.run_command("await-saved")
        phone.run_command("read", total_count)
        phone.report_phase(f"rejoin, save the posts and fetch {BATCH_POST_COUNT}")
        for node in (phone, *fleet):
            node.run_command("read", total_count)
            node.require_reply(total_count, "count-messages")
        phone.close_node()


def check_private_channel(phone: NodeProcess, member: NodeProcess) -> None:
    with phone.run_process():
        phone.run_command("connect")
        channel = phone.run_command("create-private", member.run_command("get-id"))
        member.run_command("follow-private", channel)
        phone.run_command("post-private", channel, "question")
        member.require_reply("question", "read-private", channel, 0)
        member.run_command("post-private", channel, "answer")
        phone.require_reply("answer", "read-private", channel, 1)
        phone.report_phase("create a private channel, post and read")
        phone.close_node()


def run_checks(runtime_directory: Path | None, output_directory: Path, repeat_count: int) -> None:
    jvm_command = [*JAVA, "-Xmx256m", "-cp", os.pathsep.join([str(output_directory), *get_library_jars()])]
    with closing(Cluster()) as cluster, ExitStack() as processes:
        work_directory = cluster.directory
        jar_names = ["shrunk.jar", "framework.jar"] if runtime_directory else ["shrunk.jar"]
        shrunk_command = [str(runtime_directory / "dalvikvm.sh")] if runtime_directory else [*JAVA, "-Xmx256m"]
        shrunk_command += ["-cp", os.pathsep.join(str(output_directory / name) for name in jar_names)]
        shrunk_command += [f"-Djava.io.tmpdir={work_directory}", f"-Djava.library.path={output_directory / 'jni'}"]
        run_cli("deployment", "create", Path(work_directory, "authority"))
        contact = f"{LOOPBACK_HOST}:{cluster.reserve_ports()[0]}"

        def create_node(name: str, command: list[str], is_phone: bool, address: str = "127.0.0.1:0") -> NodeProcess:
            command = [*command, "-Dslf4j.internal.verbosity=ERROR"]
            return NodeProcess(command, Path(work_directory, name), address, contact, is_phone)

        fleet = [create_node("laptop0", jvm_command, is_phone=False, address=contact)]
        fleet += [create_node(f"laptop{i}", jvm_command, is_phone=False) for i in range(1, len(AUTHOR_POST_COUNTS))]
        for node in fleet:
            processes.enter_context(node.run_process())
            node.run_command("connect")
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda node, count: node.save_posts(0, count, node is fleet[-1]), fleet, AUTHOR_POST_COUNTS))
        for run_index in range(repeat_count):
            for runtime, command in (("shrunk", shrunk_command), ("plain", jvm_command)):
                print(f"Catch-up of the {runtime} build, at a load average of {os.getloadavg()[0]:.0f}", flush=True)
                check_catch_up(create_node(f"{runtime}{run_index}", command, is_phone=True))
        print("Recovery and a private channel in the shrunk build", flush=True)
        phone = create_node("recovery", shrunk_command, is_phone=True)
        check_recovery(phone, fleet)
        check_private_channel(phone, fleet[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runtime_directory", type=lambda text: Path(text).resolve(), nargs="?", help="contains dalvikvm.sh and core-classes.jar")
    parser.add_argument("--repeat-count", type=int, default=1, help="catch-ups on each runtime (default: 1)")
    parser.add_argument("--skip-build", action="store_true", help="use the previous run's build")
    options = parser.parse_args()
    runtime_directory, output_directory = options.runtime_directory, REPOSITORY / "target/android"
    for name in ("dalvikvm.sh", "core-classes.jar") if runtime_directory else ():
        require_condition((runtime_directory / name).is_file(), f"runtime_directory {runtime_directory} has no {name}")
    if not options.skip_build:
        build_application(runtime_directory, output_directory)
    require_condition((output_directory / "shrunk.jar").is_file(), f"{output_directory} has no shrunk.jar; omit --skip-build")
    run_checks(runtime_directory, output_directory, options.repeat_count)
    print("passed")


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Two devices that join together report caughtUp for channels of which they have few or no messages, while their holder is linked.

Kind: wrong answer
Promise: C5 (caughtUp is never true while a message that has been within reach for 30 s is missing).
Trigger: a holder with an uplink of 1 Mbit/s has 10 channels with 1,200 authors each (the requirements' 20,000 devices * 3 / 50), who
were enrolled with display names. Two new phones follow these channels at the same time. There is no fault.
Control: one phone joins alone. With --no-names, the authors have no display names.
Cause: the first comparison sends every author's name statement on the live lane (SetStepFrame.getLane), and the heads of the other
channels wait behind those (AntiEntropy.Exchange.isWritable). After SEED_TIMEOUT_MILLIS, SyncStateMachine.isComparisonComplete
accepts any compared peer, which is the other empty phone, although the comparison with the current holder is still running.

Needs root, a JDK, unshare and tc; it runs in its own network namespace.
Exit code: 0 if the promise held, 1 if it is broken, 2 if the setup failed. Environment: BALTIC, CHANNEL_COUNT, UPLINK_KBIT_S.
"""

import collections
import http.client
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BALTIC = os.environ.get("BALTIC", "./baltic")
IS_CONTROL = "--control" in sys.argv
os.environ["BALTIC_LAN_DISCOVERY"] = "off"


class SetupError(Exception):
    pass


class Node:
    def __init__(self, cluster, index, device_class, is_public, channels):
        self.cluster, self.index, self.device_class, self.is_public, self.channels = cluster, index, device_class, is_public, list(channels)
        self.name = f"{device_class}{index}"
        self.directory = cluster.directory / self.name
        self.log_path = cluster.directory / f"{self.name}.log"
        self.port = cluster.first_port + 2 * index
        self.http_port = self.port + 1
        self.process = None

    def enroll_device(self):
        self.cluster.run_command("device", "enroll", "--deployment", self.cluster.authority, "--data", self.directory, "--class", self.device_class)
        self.token = (self.directory / "identity/api-token").read_text().strip()

    def start_process(self, *extra):
        arguments = [BALTIC, "node", "run", "--data", str(self.directory), "--listen", f"127.0.0.1:{self.port}", "--http", f"127.0.0.1:{self.http_port}"]
        arguments += ["--firewall", "public" if self.is_public else "cone", *extra] + [f"--follow={channel}" for channel in self.channels]
        arguments += [f"--contact=127.0.0.1:{node.port}" for node in self.cluster.nodes if node.is_public and node is not self]
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline and self.process.poll() is None:
            try:
                self.id = self.get_status()["id"]
                return
            except (OSError, KeyError, ValueError, http.client.HTTPException):
                time.sleep(0.1)
        raise SetupError(f"{self.name} did not start: {self.log_path.read_text()[-500:]}")

    def kill_process(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def send_request(self, method, path, body=None, timeout_s=60):
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=timeout_s)
        try:
            connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def get_status(self):
        return json.loads(self.send_request("GET", "/v1/status")[1])

    def read_usage(self):
        directory = Path(f"/proc/{self.process.pid}")
        try:
            fields = (directory / "stat").read_text().rsplit(")", 1)[1].split()
            io = dict(line.split(": ") for line in (directory / "io").read_text().splitlines())
            return {"cpu_s": (int(fields[11]) + int(fields[12])) / 100, "threads": int(fields[17]), "rss_mib": int(fields[21]) // 256,
                    "fds": len(os.listdir(directory / "fd")), "write_bytes": int(io["write_bytes"])}
        except OSError:
            return collections.defaultdict(int)


class Cluster:
    def __init__(self, first_port=int(os.environ.get("FIRST_PORT", 22000))):
        self.directory = Path(tempfile.mkdtemp(prefix="baltic-stress-"))
        self.authority, self.first_port, self.nodes = self.directory / "authority", first_port, []

    def __enter__(self):
        self.run_command("deployment", "create", self.authority)
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            node.kill_process()
        if os.environ.get("BALTIC_LOG_DIR"):
            os.makedirs(os.environ["BALTIC_LOG_DIR"], exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, os.environ["BALTIC_LOG_DIR"])
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments):
        result = subprocess.run([BALTIC, *map(str, arguments)], capture_output=True, text=True)
        if result.returncode:
            raise SetupError(f"{arguments[:2]} exited with {result.returncode}: {result.stderr[-500:]}")
        return result.stdout

    def add_nodes(self, specifications):
        """Enrolls one node for each (device_class, is_public, channels)."""
        nodes = [Node(self, len(self.nodes) + index, *specification) for index, specification in enumerate(specifications)]
        self.nodes += nodes
        for node in nodes:
            node.enroll_device()
        return nodes


def start_nodes(nodes):
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(Node.start_process, [node for node in nodes if node.is_public]))
        list(executor.map(Node.start_process, [node for node in nodes if not node.is_public]))


def wait_until_caught_up(nodes, timeout_s=90):
    start = time.monotonic()
    for node in nodes:
        while not all(channel["caughtUp"] for channel in node.get_status()["channels"].values()):
            if time.monotonic() - start > timeout_s:
                raise SetupError(f"{node.name} is not caught up after {timeout_s} s")
            time.sleep(0.3)
    return time.monotonic() - start


def seed_store(cluster, node, device_count, author_count, has_names):
    """Gives the stopped node one 100-byte message from each of author_count authors in each channel, with the product's own classes."""
    launcher = Path(BALTIC).resolve()
    library = next(path for path in (launcher.parent.parent / "lib", launcher.parent / "baltic-cli/target/baltic/lib") if (path / "baltic.jar").exists())
    source = Path(__file__).with_name("SeedAuthors.java")
    # The node would move statements of the kind "name 1" out of the comparison. It replicates an unknown kind of the same size.
    arguments = [cluster.authority, node.directory, len(node.channels), device_count, author_count, "note 1" if has_names else ""]
    command = ["java", "-Xmx4g", "-XX:+UseParallelGC", f"-Djava.library.path={library / 'native'}", "-cp", library / "baltic.jar", source, *arguments]
    subprocess.run(list(map(str, command)), check=True)


if "IN_NAMESPACE" not in os.environ:
    if subprocess.run(["unshare", "--net", "true"]).returncode:
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

AUTHOR_COUNT = 1200
REACH_DEADLINE_S = 35  # The promise's 30 s, and a margin.
DURATION_S = 62


def limit_uplink(node, rate_kbit_s):
    for command in (
        "ip link set lo up mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 1500",
        f"tc qdisc add dev lo parent 1:2 tbf rate {rate_kbit_s}kbit burst {max(8000, 2 * rate_kbit_s)} latency 100ms",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {node.port} 0xffff flowid 1:2",
    ):
        subprocess.run(command.split(), check=True)


def run_scenario(cluster):
    channels = [f"c{index}" for index in range(int(os.environ.get("CHANNEL_COUNT", 10)))]
    holder, *phones = cluster.add_nodes([("laptop", True, channels)] + [("phone", False, channels)] * (1 if IS_CONTROL else 2))
    seed_store(cluster, holder, 400 * len(channels), AUTHOR_COUNT, "--no-names" not in sys.argv)
    limit_uplink(holder, int(os.environ.get("UPLINK_KBIT_S", 1000)))
    holder.start_process()
    start_nodes(phones)
    start_time, link_times, violations = time.monotonic(), {}, {}
    while time.monotonic() - start_time < DURATION_S:
        for phone in phones:
            status = phone.get_status()
            if all(link["peer"] != holder.id for link in status["links"]):
                link_times.pop(phone, None)
                continue
            linked_s = time.monotonic() - link_times.setdefault(phone, time.monotonic())
            counts = [channel["messageCount"] for channel in status["channels"].values() if channel["caughtUp"] and channel["messageCount"] < AUTHOR_COUNT]
            if counts and linked_s > REACH_DEADLINE_S:
                violations[phone] = (
                    f"{phone.name}, linked to the holder for {linked_s:.0f} s, reports caughtUp for {len(counts)} of {len(channels)} "
                    f"channels that have {min(counts)} to {max(counts)} of {AUTHOR_COUNT} messages"
                )
        time.sleep(1)
    if len(link_times) < len(phones) and not violations:
        raise SetupError("a phone has no link to the holder")
    for phone in phones:
        print(f"{phone.name} has {sum(channel['messageCount'] for channel in phone.get_status()['channels'].values())} messages after {DURATION_S} s")
    return list(violations.values())


if __name__ == "__main__":
    try:
        with Cluster() as test_cluster:
            violations = run_scenario(test_cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("\n".join(f"BROKEN: {violation}" for violation in violations) or "HELD")
    sys.exit(1 if violations else 0)

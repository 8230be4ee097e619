#!/usr/bin/env python3
"""An application starts 5,000 history reads without waiting for each; the node starts a thread for each, and reaches the thread limit.

Kind: promise
Trigger: plain use
Promise: A16, A17
Got: With a limit of 1,024 threads, about 1,000 of the reads fail; posts are still saved. The control waits for each read, and uses 15 threads.
Cause: HistoryReader passes each read to NodeRuntime's cached disk pool, where it blocks on one of the four permits of DiskReads.
    The store's syncs use the same pool, and its execute throws OutOfMemoryError at the limit.
Fix: Queue the reads for four workers instead of blocking a thread for each, and keep a task for which no thread can start.
"""

from __future__ import annotations

import os
import subprocess
import sys

from clients_support import CHANNEL, IS_CONTROL, SOURCE_DIRECTORY, enroll_device, find_jdk_tool, get_library_directory, require_promise, run_case
from cluster import Cluster, require_condition

READ_COUNT = 5000
MAX_THREAD_COUNT = 1024


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    data_directory = enroll_device(cluster).data_directory
    library_directory = get_library_directory()
    class_directory = cluster.directory / "classes"
    class_path = f"{class_directory}:{library_directory / 'baltic.jar'}"
    sources = [SOURCE_DIRECTORY / name for name in ("HistoryReadBurst.java", "ClientSupport.java")]
    subprocess.run([find_jdk_tool("javac"), "-proc:none", "-cp", class_path, "-d", class_directory, *sources], check=True)
    # RLIMIT_NPROC does not apply to root, and counts all threads of one user id.
    user_id = 1_000_000 + os.getpid()
    cluster.directory.chmod(0o755)
    subprocess.run(["chown", "-R", str(user_id), data_directory], check=True)
    command = ["prlimit", f"--nproc={MAX_THREAD_COUNT}", find_jdk_tool("java"), "-Xmx512m", "-XX:+UseSerialGC", "-XX:-UsePerfData"]
    command += [f"-Djava.library.path={library_directory / 'native'}", f"-Dcontrol={str(IS_CONTROL).lower()}"]
    command += ["-cp", class_path, "HistoryReadBurst", str(data_directory), contact.udp_address]
    result = subprocess.run(command, user=user_id, cwd="/", capture_output=True, text=True, timeout=150)
    values = dict(line.split("=", 1) for line in result.stdout.splitlines() if "=" in line and not line.startswith("["))
    require_condition("peakThreadCount" in values, f"the program has not finished: {result.stderr[-1500:]}")
    summary = (
        f"{values['readCount']} of {READ_COUNT} reads succeeded, on up to {values['peakThreadCount']} threads; "
        f"{values['savedCount']} of 100 posts among them were saved; a later post is {values['laterPostOutcome']}"
    )
    require_promise(int(values["readCount"]) == READ_COUNT and values["laterPostOutcome"] == "completed", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

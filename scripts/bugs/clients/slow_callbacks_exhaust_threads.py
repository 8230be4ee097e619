#!/usr/bin/env python3
"""An application records each saved post in a callback that takes 2 ms; after an outage the node starts a thread for each callback, reaches the thread limit, and never completes a future again.

Kind: hang
Trigger: plain use
Promise: A16, A18, docs/library.md ("A future's callback may block")
Got: With 5,000 posts and `ulimit -u 1024`, the process reaches the limit. One `saved` callback is lost, and no later future, such as that of getStatus, ever completes. c5910364 runs all callbacks with 12 threads in the process.
Cause: CallbackExecutor starts another worker whenever a task is queued and the others are busy, without a bound or a delay. When Thread.start throws OutOfMemoryError, isWorkerStarting stays true, so no worker is ever started again, and the task that runTasks has polled is dropped.
Fix: Reset isWorkerStarting and keep the task if no thread can start. Beyond a few workers, add one only after no task has finished for some milliseconds.
"""

from __future__ import annotations

import os
import subprocess
import sys

from clients_support import CHANNEL, IS_CONTROL, SOURCE_DIRECTORY, enroll_device, find_jdk_tool, get_library_directory, get_progress, require_promise, run_case
from cluster import Cluster, require_condition

POST_COUNT = 5000
MAX_THREAD_COUNT = 1024


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    data_directory = enroll_device(cluster).data_directory
    library_directory = get_library_directory()
    class_directory = cluster.directory / "classes"
    class_path = f"{class_directory}:{library_directory / 'baltic.jar'}"
    sources = [SOURCE_DIRECTORY / name for name in ("CallbackThreads.java", "ClientSupport.java")]
    subprocess.run([find_jdk_tool("javac"), "-proc:none", "-cp", class_path, "-d", class_directory, *sources], check=True)
    # RLIMIT_NPROC does not apply to root, and counts all threads of one user id.
    user_id = 1_000_000 + os.getpid()
    cluster.directory.chmod(0o755)
    subprocess.run(["chown", "-R", str(user_id), data_directory], check=True)
    command = ["prlimit", f"--nproc={MAX_THREAD_COUNT}", find_jdk_tool("java"), "-Xmx512m", "-XX:+UseSerialGC", "-XX:-UsePerfData"]
    command += [f"-Djava.library.path={library_directory / 'native'}", f"-Dcontrol={str(IS_CONTROL).lower()}"]
    command += ["-cp", class_path, "CallbackThreads", str(data_directory), contact.udp_address]
    result = subprocess.run(command, user=user_id, cwd="/", capture_output=True, text=True, timeout=150)
    values = dict(line.split("=", 1) for line in result.stdout.splitlines() if "=" in line and not line.startswith("["))
    require_condition("statusOutcome" in values, f"the program has not finished: {result.stderr[-1500:]}")
    summary = (
        f"{values['callbackCount']} of {POST_COUNT} callbacks ran, on up to {values['peakThreadCount']} threads; "
        f"a later getStatus is {values['statusOutcome']}; a follower has {get_progress(contact)['messageCount']} messages"
    )
    require_promise(int(values["callbackCount"]) == POST_COUNT and values["statusOutcome"] == "completed", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

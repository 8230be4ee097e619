#!/usr/bin/env python3
"""Retention prunes the previous line of a long-running `baltic post --lines`; the command then warns of lost lines and exits with 1, although every line was saved.

Kind: wrong answer
Trigger: plain use
Promise: A25, A28
Got: The suspected failure has never shown; the script guards against it.
Cause: By reading, PostCommand.checkEarlierLines takes any failure of GET .../messages/ID for a lost store.
"""

from __future__ import annotations

import os
import subprocess
import sys
import time

from clients_support import CHANNEL, IS_CONTROL, get_progress, require_promise, run_case, run_cli, wait_for_condition
from clock_support import CLOCK_SOURCE
from cluster import Cluster, require_condition, start_processes
from plain_read_ends_at_pruned_gap import PRUNER_DELAY_S


def run_scenario(cluster: Cluster) -> str:
    library_path = cluster.directory / "advance_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path], input=CLOCK_SOURCE.encode(), check=True)
    nodes = cluster.start_nodes([[CHANNEL]] * 4)
    author = nodes[0]
    result = run_cli(author, "channel", "set-retention", "--deployment", str(cluster._authority_directory), CHANNEL, "--days", "0" if IS_CONTROL else "1")
    require_condition(result.returncode == 0, f"set-retention failed: {result.stderr!r}")
    command = [str(cluster.launcher), "post", "--data", str(author.data_directory), CHANNEL, "--lines", "--timeout-ms", "40000"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        process.stdin.write("alarm 1\n")
        process.stdin.flush()
        process.stdout.readline()
        wait_for_condition(lambda: get_progress(author)["unsavedCount"] == 0, "the first line is not saved")
        author.save_message(CHANNEL)
        time.sleep(PRUNER_DELAY_S)
        for node in nodes:
            node.stop_process()
        os.environ["LD_PRELOAD"] = str(library_path)  # Three days pass for all later processes.
        start_processes(nodes)
        if not IS_CONTROL:
            wait_for_condition(lambda: get_progress(author)["floorOffset"] == 2, "the author has not pruned")
        output, errors = process.communicate("alarm 2\n", timeout=90)
    summary = f"the command exited with {process.returncode} after {output.splitlines()[-1:]} and {errors!r}"
    require_promise(process.returncode == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

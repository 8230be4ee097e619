#!/usr/bin/env python3
"""A script with `set -o pipefail` tests `baltic status | grep -q 'is connected'`; the test is false for a connected node, so a loop that waits for it never ends.

Kind: wrong answer
Trigger: plain use
Promise: A25; scripts for c5910364 keep working
Got: The pipeline exits with 1 in 5 of 5 runs, and prints "cannot write to standard output; any change that the command has made remains". On c5910364 it exits with 0. `baltic tail | head -1` still exits with 0.
Cause: Main fails on System.out.checkError(), which does not tell a reader that has finished (EPIPE) from a full disk. StatusCommand writes line by line, so grep or head exits between two writes.
Fix: Write each command's output with one call, or ignore EPIPE in the commands that change nothing, as TailCommand does.
"""

from __future__ import annotations

import subprocess
import sys

from clients_support import CHANNEL, IS_CONTROL, require_promise, run_case
from cluster import Cluster

RUN_COUNT = 5


def run_scenario(cluster: Cluster) -> str:
    node, _ = cluster.start_nodes([[CHANNEL]] * 2)
    script = f"""set -o pipefail; "$0" status --data "$1" | grep {'' if IS_CONTROL else '-q'} 'is connected'"""
    command = ["bash", "-c", script, str(cluster.launcher), str(node.data_directory)]
    exit_codes = [subprocess.run(command, capture_output=True, timeout=60).returncode for _ in range(RUN_COUNT)]
    summary = f"the pipeline's exit codes are {exit_codes}"
    require_promise(not any(exit_codes), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A node loses its store while `baltic post --lines` reads from a pipe; the command then reports `saved` and exits with 0, although its earlier lines exist nowhere.

Kind: wrong answer
Trigger: rare fault
Promise: A26, A28, promise 1 (holders have the author's earlier messages)
Got: The command prints `saved` for the last of 4 lines and exits with 0. The followers have lines 3 and 4 only. With a plain restart they have all 4.
Cause: PostCommand.postLines awaits only its last batch, and assumes that the holders of that batch have all earlier ones. A node that was restored or erased between two requests accepts the later lines as the successors of another prefix.
Fix: Before reporting `saved`, require the state `saved` of the last id of each earlier batch too. A lost one gets 404 `unknown_message`; exit with 1 and name its lines.
"""

from __future__ import annotations

import os
import subprocess
import sys

from clients_support import CHANNEL, IS_CONTROL, get_progress, poll_condition, read_payloads, require_promise, run_case, wait_for_condition
from cluster import Cluster

LINE_COUNT = 4


def run_scenario(cluster: Cluster) -> str:
    follower, author, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    author.set_online(False)
    environment = {**os.environ, "BALTIC_DATA": str(author.data_directory)}
    command = [str(cluster.launcher), "post", CHANNEL, "--lines", "--timeout-ms", "40000"]
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.stdin.write("reading 1\nreading 2\n")
        process.stdin.flush()
        process.stdout.readline()
        wait_for_condition(lambda: get_progress(author)["unsavedCount"] == 2, "the first lines are not stored")
        author.kill_process()
        if not IS_CONTROL:
            author.erase_store()
        author.start_process()
        output, _ = process.communicate("reading 3\nreading 4\n", timeout=90)
    poll_condition(lambda: len(read_payloads(follower)) == LINE_COUNT, 10)
    payloads = read_payloads(follower)
    summary = f"the command exited with {process.returncode} after '{output.splitlines()[-1:]}', and a follower has {payloads}"
    require_promise(process.returncode != 0 or len(payloads) == LINE_COUNT, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

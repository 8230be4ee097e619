#!/usr/bin/env python3
"""A node loses its store after the last line that `baltic post --lines` reads from a pipe; the command reports `saved` and exits with 0, although its earlier lines exist nowhere.

Kind: wrong answer
Trigger: rare fault
Promise: A26, A28, promise 1 (holders have the author's earlier messages)
Got: The command prints `saved` and exits with 0. The followers have only the last of 3 lines. With a plain restart they have all 3.
Cause: PostCommand.postLines calls checkEarlierLines only between two batches. At the end of the input, awaitBatch posts the last batch again, which the empty node accepts as new, and nothing checks the batches before it. This is lines_saved_after_store_loss with the fault after the last batch.
Fix: After the last awaitBatch, also require the state `saved` of the last id of the batch before it.
"""

from __future__ import annotations

import os
import subprocess
import sys
import time

from clients_support import CHANNEL, IS_CONTROL, poll_condition, read_payloads, require_promise, run_case
from cluster import Cluster, require_condition

LINE_COUNT = 3


def run_scenario(cluster: Cluster) -> str:
    follower, author, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    author.set_online(False)
    environment = {**os.environ, "BALTIC_DATA": str(author.data_directory)}
    command = [str(cluster.launcher), "post", CHANNEL, "--lines", "--timeout-ms", "40000"]
    with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        for index in range(LINE_COUNT):
            process.stdin.write(f"reading {index + 1}\n")
            process.stdin.flush()
            require_condition(process.stdout.readline().startswith("stored"), f"line {index + 1} is not stored")
        # The command's request for the state of the previous line follows its output.
        time.sleep(1)
        author.kill_process()
        if not IS_CONTROL:
            author.erase_store()
        author.start_process()
        output, _ = process.communicate("", timeout=90)
    poll_condition(lambda: len(read_payloads(follower)) == LINE_COUNT, 10)
    payloads = read_payloads(follower)
    summary = f"the command exited with {process.returncode} after '{output.splitlines()[-1:]}', and a follower has {payloads}"
    require_promise(process.returncode != 0 or len(payloads) == LINE_COUNT, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

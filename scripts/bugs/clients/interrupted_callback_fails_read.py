#!/usr/bin/env python3
"""A read's callback leaves the interrupt flag of its thread set, as the usual handler of InterruptedException does; the next read fails with StoreException, and the status reports a failure of an intact disk.

Kind: promise
Trigger: rare fault
Promise: A19, A17
Got: The second read fails with "cannot read messages ... ClosedByInterruptException", and storage.failureCount is 1. Without the flag, it completes.
Cause: Subscription.serveRequests completes the future, and so runs its callbacks, on the disk thread, and then serves the next request in the same task. The flag closes the FileChannel of that read.
Fix: Complete the future in a task of its own, or clear the flag before each read.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, require_promise, run_case
from cluster import Cluster


def run_scenario(cluster: Cluster) -> str:
    _, author, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    for _ in range(3):
        author.save_message(CHANNEL)
    author.stop_process()
    program = JavaProgram(cluster, "InterruptingCallback", author.data_directory)
    outcome, failure_count = program.read_value("outcome"), int(program.read_value("failureCount"))
    summary = f"the second read's outcome is '{outcome}', and the status has {failure_count} store failures"
    require_promise(outcome == "completed" and failure_count == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

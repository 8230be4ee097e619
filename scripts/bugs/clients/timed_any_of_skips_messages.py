#!/usr/bin/env python3
"""An application waits with CompletableFuture.anyOf(readNext(), shutdown).get(timeout), and never receives a message that arrives between a timeout and its next read.

Kind: loss
Trigger: plain use
Promise: A19 ("A read that is cancelled or times out consumes no message")
Got: The next readNext skips the saved message without an error. It returns it if the application cancels the read after the timeout.
Cause: BatchRead counts as abandoned only after its own get, getNow or cancel. anyOf calls none of them, nor newIncompleteFuture, so isMissed is false although nobody has taken the batch, and requestBatch advances the cursor.
Fix: Document that the application must cancel a read that it awaits through another future. The node cannot tell whether the result of anyOf was taken.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "ReadAfterTimeout", enroll_device(cluster).data_directory, contact.udp_address, "anyOf")
    outcome = program.read_value("outcome")
    summary = f"the read after the timeout is {outcome} after 5 s"
    require_promise(outcome == "completed", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

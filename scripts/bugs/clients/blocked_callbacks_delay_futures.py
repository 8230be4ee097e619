#!/usr/bin/env python3
"""The `saved` callback of each of 600 posts blocks, as on an upload that times out; after an outage, every other callback and each wait through allOf is about 25 s late.

Kind: hang
Trigger: ordinary fault
Promise: A16 ("a blocking callback on a future does not stall the node")
Got: allOf(getStatus()).join() on the main thread takes about 25 s, and a direct join 1 ms. With callbacks that return at once
    (the control), it takes a few milliseconds.
Cause: All futures that the application's own threads create share CallbackExecutor's ordinary queue, in FIFO order. awaitStall adds
    one worker per 50 ms, so a task waits 50 ms for each blocking one before it.
Fix: Let a new worker take the newest task, or add workers faster while none of the present ones has finished a task.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster

MAX_DELAY_MILLIS = 10_000


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "BlockedCallbackBacklog", enroll_device(cluster).data_directory, contact.udp_address)
    delay_millis = int(program.read_value("delayMillis"))
    summary = f"allOf(getStatus()) has completed after {delay_millis} ms, expected at most {MAX_DELAY_MILLIS}"
    require_promise(delay_millis <= MAX_DELAY_MILLIS, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

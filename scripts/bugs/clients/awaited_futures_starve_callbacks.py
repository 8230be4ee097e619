#!/usr/bin/env python3
"""While 64 threads each wait for a future with a stage of 5 ms, no callback of a future that nobody waits for ever runs.

Kind: hang
Trigger: plain use
Promise: A16, A18, docs/library.md ("A future's callback may block")
Got: The threads loop over readHistory(...).thenAccept(5 ms).join(). A post reaches its three holders, and the callback of its
    saved() has not run after 30 s. The control run spends the 5 ms after join(). c5910364 runs the callback.
Cause: Since 6401a4d1, CallbackExecutor.pollTask takes every awaited task before any other, and an awaited task runs the
    application's stages too. awaitStall adds no worker while tasks are being taken, so the awaited queue is never empty.
Fix: Alternate between the two queues, or add a worker when the oldest task of either has waited too long.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, read_payloads, require_promise, run_case, wait_for_condition
from cluster import Cluster

MAX_CALLBACK_DELAY_MS = 10_000


def run_scenario(cluster: Cluster) -> str:
    holders = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "AwaitedFutureLoad", enroll_device(cluster).data_directory, holders[0].udp_address)
    wait_for_condition(lambda: b"first" in read_payloads(holders[0]), "the first post has not arrived")
    wait_for_condition(lambda: all(b"second" in read_payloads(node) for node in holders), "a holder lacks the second post", 15)
    has_run = program.read_value("hasRun")
    elapsed_ms = int(program.read_value("elapsedMillis"))
    summary = f"three members hold the post; has_run={has_run} for its callback after {elapsed_ms} ms, with {program.read_value('pageCount')} pages served"
    require_promise(elapsed_ms <= MAX_CALLBACK_DELAY_MS, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

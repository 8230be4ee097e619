#!/usr/bin/env python3
"""The `saved` callback of each of 1,000 posts waits for two calls joined by thenCompose; after an outage the callbacks take over 40 s.

Kind: hang
Trigger: plain use
Promise: A16, docs/library.md ("A future's callback may block, and may wait for other futures")
Got: The callbacks take over 40 s on 1,000 threads, and every other callback of the node is queued behind them.
Cause: Another sample of waiting_callbacks_stall_futures. GuardedFuture.onAwaited marks only the root of a stage, so the inner
    future of thenCompose, the other future of thenCombine and those of allOf stay behind all queued callbacks. Each callback
    then needs a worker, and CallbackExecutor.awaitStall delays each by up to 50 ms. The journal names it; the README does not.
Fix: Start a worker at once when one blocks, or give priority to the futures that a callback creates.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster

MAX_CALLBACK_MS = 10_000


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "ComposedWaitCallbacks", enroll_device(cluster).data_directory, contact.udp_address)
    callback_ms = int(program.read_value("callbackMillis", 200))
    summary = f"the callbacks took {callback_ms} ms on up to {program.read_value('peakThreadCount')} threads"
    require_promise(callback_ms <= MAX_CALLBACK_MS, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""The `saved` callback of each of 1,000 posts waits for another future of the node; after an outage no future completes for over 40 s.

Kind: hang
Trigger: plain use
Promise: A16, docs/library.md ("A future's callback may block, and may wait for other futures")
Got: With 2,000 posts, one getStatus on the main thread took 97 s, and the process had 2,012 threads. c5910364 needs 1.6 s.
Cause: The completion that a callback waits for is queued behind all other callbacks, so each of them needs a worker. Since
76a35751, CallbackExecutor.awaitStall delays each further worker by up to 50 ms.
Fix: Let `join` and `get` complete a decided ApplicationFuture on the waiting thread, or start a worker at once when one blocks there.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster

MAX_STATUS_MS = 10_000


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "WaitingCallbacks", enroll_device(cluster).data_directory, contact.udp_address)
    callback_ms = int(program.read_value("callbackMillis", 200))
    max_status_ms = int(program.read_value("maxStatusMillis"))
    summary = (
        f"the callbacks took {callback_ms} ms on up to {program.read_value('peakThreadCount')} threads; "
        f"getStatus on the main thread took up to {max_status_ms} ms"
    )
    require_promise(max_status_ms <= MAX_STATUS_MS, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

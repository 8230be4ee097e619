#!/usr/bin/env python3
"""An application polls a quiet channel with readNext().thenApply(decode).get(timeout); each poll retains memory until the next message, which is then decoded once for each poll.

Kind: promise
Trigger: plain use
Promise: A12, A19
Got: 36,000 polls, one hour at 100 ms, retain 8.7 to 10.5 MB, and one message is decoded 36,001 times. 288,000 polls of 1 microsecond do not end within 150 s. A wait for the read itself retains 0.4 MB.
Cause: Subscription.requestBatch returns the same BatchRead after each timeout, and the stages of all polls stay attached to it.
Fix: When a read is repeated, remove the stages whose waits have timed out.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster

MAX_RETAINED_BYTES = 3 << 20


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "IdlePolls", enroll_device(cluster).data_directory, contact.udp_address)
    retained_bytes, decode_count = (int(program.read_value(name, 150)) for name in ("retainedBytes", "decodeCount"))
    summary = f"36,000 idle polls retain {retained_bytes} bytes, and the next message is decoded {decode_count} times"
    require_promise(retained_bytes < MAX_RETAINED_BYTES, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

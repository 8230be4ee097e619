#!/usr/bin/env python3
"""An application polls with readNext().acceptEither(shutdown, process).get(timeout), or with whenComplete, and processes each batch once more for each poll that timed out before it.

Kind: wrong answer
Trigger: plain use
Promise: B16, A19
Got: With two timeouts before each of 3 saved messages, it processes each two or three times.
Cause: StageState.skipAbandonedConsumers skips only a consumer with hasParentInput, which a stage of acceptEither lacks until it runs. TaggedFuture does not wrap the callback of whenComplete.
Fix: Skip both kinds of callback as well, once their waits have timed out and the read is repeated.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster

PATTERNS = ["accept-either", "when-complete"]


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "PollingReads", enroll_device(cluster).data_directory, contact.udp_address)
    sequences_by_pattern = {}
    for pattern in PATTERNS:
        program.send_command(pattern)
        sequences_by_pattern[pattern] = program.read_value("sequences")
    summary = f"expected the saved messages [1, 2, 3], got {sequences_by_pattern}"
    require_promise(set(sequences_by_pattern.values()) == {"[1, 2, 3]"}, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

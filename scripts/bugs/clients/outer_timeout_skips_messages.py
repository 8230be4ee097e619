#!/usr/bin/env python3
"""An application waits with other.thenCompose(Subscription::readNext).thenApply(decode).get(timeout), and never receives the messages that arrive between a timeout and its next poll.

Kind: loss
Trigger: plain use
Promise: B16, A19
Got: 0 of 3 saved messages. The same happens with shutdown.applyToEither(readNext(), decode), and with allOf of a stage. The manual excludes only anyOf and thenCombine.
Cause: The wait that times out is on a future without a StageState. decode accesses the list, so OfferedMessages counts the batch as taken although its result reaches nobody.
Fix: The library cannot see these timeouts. As for combined_argument_skips_messages, only a read that takes the cursor of the last processed message is safe.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster

PATTERNS = ["composed-function", "either-argument", "all-of-stage"]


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

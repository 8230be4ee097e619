#!/usr/bin/env python3
"""An application polls two subscriptions with first.readNext().acceptEither(second.readNext(), process).get(timeout), and processes the second one's batches repeatedly.

Kind: wrong answer
Trigger: plain use
Promise: B16, A19, and docs/library.md: an `acceptEither` "whose wait has timed out does not run if you read again before the batch arrives"
Got: With two timeouts before each post, each message of the second subscription is processed two or more times.
Cause: TaggedFuture.wrapConsumer skips a timed-out consumer only for its own read's result, and runs it for that of the other read.
Fix: Skip it for any read's batch, so that the other subscription offers that batch again.
"""

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster

EXPECTED_MESSAGES = "jobs/1 chat/1 jobs/2 chat/2"


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "EitherPolls", enroll_device(cluster).data_directory, contact.udp_address)
    messages = program.read_value("received")
    summary = f"expected {EXPECTED_MESSAGES}, got {messages}"
    require_promise(messages == EXPECTED_MESSAGES, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

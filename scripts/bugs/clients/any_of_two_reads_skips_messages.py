#!/usr/bin/env python3
"""An application reads two channels with anyOf(first.readNext(), second.readNext()).get(timeout), and never receives the second channel's messages.

Kind: loss
Trigger: plain use
Promise: A12, A19, O1 ("A list that arrives through `anyOf` or `thenCompose` counts as missed until you access it")
Got: Both channels get a message after a timeout. The application receives those of the first channel only, without an error.
    The control waits for each read directly.
Cause: Subscription.repeatBatch returns a complete read, which has no dependents and so is never withdrawn again. anyOf returns only
    the first of the two repeated reads, and the next readNext advances the other's cursor past a list that nobody has accessed.
Fix: Repeat every batch that is neither taken nor accessed, whether or not isRelayed is set.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster


def check_received(cluster: Cluster, case_name: str, expected: list[str]) -> str:
    """Runs case_name of ComposedReads, and requires it to receive each of expected once."""
    contact, *_ = cluster.start_nodes([[CHANNEL, "yard"]] * 3)
    program = JavaProgram(cluster, "ComposedReads", enroll_device(cluster).data_directory, contact.udp_address, case_name)
    received = program.read_value("received").split()
    summary = f"the application has received {received}, expected {expected}"
    require_promise(sorted(received) == expected, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_received(cluster, "select", ["crew/1", "crew/2", "yard/1", "yard/2"])))

#!/usr/bin/env python3
"""After readNext().get(timeout) has timed out, readAvailable waits until a message arrives.

Kind: hang
Trigger: plain use
Promise: A19 ("readAvailable does not wait")
Got: The future of readAvailable is incomplete after 5 s. It completes at once if the application has cancelled the earlier read.
Cause: Subscription.requestBatch returns the incomplete earlier request, and keeps its acceptsEmptyBatch.
Fix: If that request is abandoned and no callback has taken it, cancel it and start a new one.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "ReadAfterTimeout", enroll_device(cluster).data_directory, contact.udp_address, "readAvailable")
    outcome = program.read_value("outcome")
    summary = f"the read after the timeout is {outcome} after 5 s"
    require_promise(outcome == "completed", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A read's get times out, and the application then receives its messages through anyOf(read, shutdown); the next read delivers them again.

Kind: wrong answer
Trigger: plain use
Promise: B16, O1 ("A list that arrives through `anyOf` or `thenCompose` counts as missed until you access it")
Got: The application receives each message twice. In the control, the second wait is on the read itself.
Cause: BatchRead.isMissed ignores whether OfferedMessages has been accessed, so Subscription.requestBatch returns the same read.
Fix: Count an accessed list as taken.
"""

from __future__ import annotations

import sys

from any_of_two_reads_skips_messages import check_received
from clients_support import run_case

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_received(cluster, "poll", ["crew/1", "crew/2"])))

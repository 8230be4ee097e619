#!/usr/bin/env python3
"""An application's readNext().thenApply(decode).get(timeout) times out, and it then reads through anyOf; it receives that batch twice.

Kind: wrong answer
Trigger: plain use
Promise: B16, O1 ("A list that arrives through anyOf or thenCompose counts as missed until you access it")
Got: 39 of 40 messages arrive twice, although decode has no side effect. In the control no wait times out.
Cause: anyOf creates no ReadStage, so BatchRead.isBatchDiscarded sees only the function that has timed out. It attributes the
    application's access to that function, and the subscription reads the batch from the disk again.
Fix: Give a function its own view of the list, so that any access to the read's list takes the batch.
"""

from __future__ import annotations

import sys

from clients_support import run_case
from timed_chain_skips_messages import check_offsets

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_offsets(cluster, ["anyOfAfterTimeout"])))

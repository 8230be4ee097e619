#!/usr/bin/env python3
"""An application reads with readNext().thenAccept(callback).orTimeout(...), and never receives a message that arrives between a timeout and its next read.

Kind: loss
Trigger: plain use
Promise: A19, O1 ("After a wait that times out, the next read returns the missed batch")
Got: The callback gets neither of two saved messages, and there is no error. In the control, orTimeout is called on the read itself.
Cause: BatchRead.newIncompleteFuture sets isTaken when a callback is added. CompletableFuture never runs the callback of a stage
    that has timed out or is cancelled, so nobody takes the batch, and the next read advances the cursor.
Fix: Count a stage as a taker only if it is incomplete when the read completes, or only once the list is accessed.
"""

from __future__ import annotations

import sys

from any_of_two_reads_skips_messages import check_received
from clients_support import run_case

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_received(cluster, "stage", ["crew/1", "crew/2"])))

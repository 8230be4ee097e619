#!/usr/bin/env python3
"""An application decodes each batch on an executor inside thenCompose and waits with a timeout; it never receives some saved messages.

Kind: loss
Trigger: plain use
Promise: A19, O1 (a function of thenCompose whose result has timed out takes no batch)
Got: A loop of readNext().thenCompose(batch -> supplyAsync(() -> decode(batch))).get(timeout) misses messages without an error.
    In the control no wait times out.
Cause: OfferedMessages attributes an access by a thread-local value, so the task's access counts as the application's.
Fix: Attribute an access from another thread to the functions that got the list, unless another receiver can have got it.
"""

import sys

from clients_support import run_case
from timed_chain_skips_messages import check_offsets

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_offsets(cluster, ["composeOnExecutor"])))

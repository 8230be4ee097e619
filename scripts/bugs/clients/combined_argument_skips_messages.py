#!/usr/bin/env python3
"""An application passes readNext() to another future's thenCombine and waits with a timeout; it never receives some saved messages.

Kind: loss
Trigger: plain use
Promise: A19, O1 (a function of thenCombine whose result has timed out takes no batch)
Got: A loop of schema.thenCombine(readNext(), decode).get(timeout) misses 5 to 9 of 40 messages. In the control no wait times out.
Cause: The stage belongs to the other future and has no StageState, so the abandoned function's access counts as the application's.
Fix: Unknown; the node cannot see that stage's timeout, as with anyOf.
"""

import sys

from clients_support import run_case
from timed_chain_skips_messages import check_offsets

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_offsets(cluster, ["combinedArgument"])))

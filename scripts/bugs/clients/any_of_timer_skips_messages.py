#!/usr/bin/env python3
"""An application waits with anyOf(readNext(), timer), and never receives a message that arrives between the timer's completion and its next read.

Kind: loss
Trigger: plain use
Promise: A19, O1 ("After a wait that times out, the next read returns the missed batch")
Got: The application receives neither of two saved messages, and no error. In the control, the timeout is that of get.
Cause: BatchRead.runCompletion sets isRelayed from getNumberOfDependents. An anyOf that another future completes removes its
    dependent from the read, so the count is 0 when the batch arrives, and the next read advances the cursor.
Fix: Repeat every batch that is neither taken nor accessed, whether or not isRelayed is set.
"""

from __future__ import annotations

import sys

from any_of_two_reads_skips_messages import check_received
from clients_support import run_case

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_received(cluster, "timer", ["crew/1", "crew/2"])))

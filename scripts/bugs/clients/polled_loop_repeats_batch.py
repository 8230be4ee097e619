#!/usr/bin/env python3
"""An asynchronous read loop stores each batch on an executor, and the application polls the loop's future with a timeout; the first batch is stored twice.

Kind: wrong answer
Trigger: plain use
Promise: B16, O1
Got: With loop() = readNext().thenCompose(batch -> runAsync(store).thenCompose(unused -> loop())), 1 of 40 messages is repeated,
    although the application keeps waiting for the same future. In the control no wait times out.
Cause: The task's access counts as the function's, whose stage has timed out once and can never be retrieved. BatchRead.repeatOffer
    sees that a function reads again only on that function's thread.
Fix: Count a read from a thread that has accessed a function's view as that function's read.
"""

import sys

from clients_support import run_case
from timed_chain_skips_messages import check_offsets

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_offsets(cluster, ["polledLoop"], start_delay_s=1)))

#!/usr/bin/env python3
"""An application polls with readNext().thenApply(decode).get(timeout), and never receives the messages that arrive between a timeout and its next poll.

Kind: loss
Trigger: plain use
Promise: A19, O1 ("After a wait that times out, the next read returns the missed batch")
Got: The application receives 0 to 2 of 5 saved messages, without an error. The control decodes after get, and receives all 5.
    The stage that times out is the first one; the README's known issue covers only "a second or later stage".
Cause: BatchRead.Stage.get marks the stage as abandoned, but its function still runs when the read completes. That access makes
    isBatchTaken true, although the stage's result reaches nobody. Subscription's Javadoc excepts "a callback"; library.md does not.
Fix: Do not run the function of a stage whose get has timed out until the application waits for that stage again, or let the
    function of such a stage access a list that does not take the batch.
"""

from __future__ import annotations

import sys

from accept_either_skips_messages import check_received
from clients_support import CHANNEL, run_case

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_received(cluster, "decode", [CHANNEL])))

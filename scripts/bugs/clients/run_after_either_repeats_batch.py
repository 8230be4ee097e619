#!/usr/bin/env python3
"""An application waits for a stage of readNext or a shutdown with runAfterEither; without any timeout, every read returns the first batch.

Kind: wrong answer
Trigger: plain use
Promise: A19, O1, B16 ("A callback that runs takes its batch")
Got: A loop of readNext().thenCompose(store).runAfterEither(shutdown, action).get() stores the first message without end, and never
    gets another. The control waits for the stage of thenCompose itself.
Cause: TaggedFuture.runAfterEither does not wrap its action, so hasParentInput stays false, and StageState.isAbandoned holds for the function.
Fix: Run the action through StageState.runCallback, with isParentResult set if the parent is done.
"""

import sys

from clients_support import run_case
from timed_chain_skips_messages import check_offsets

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_offsets(cluster, ["runAfterEither"])))

#!/usr/bin/env python3
"""After a timed-out get, an application takes the same stage's result through whenComplete or anyOf, and the next read repeats the batch.

Kind: wrong answer
Trigger: plain use
Promise: A19, O1, B16 (a result that is retrieved before the next read takes its batch)
Got: Most of 40 messages arrive twice. In the control no wait times out.
Cause: Only get, join and getNow of a ReadStage set StageState.isRetrieved; whenComplete is no consumer, and anyOf creates no stage.
Fix: Count a dependent that was added after the timeout as a receiver.
"""

import sys

from clients_support import run_case
from timed_chain_skips_messages import check_offsets

if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_offsets(cluster, ["applyThenComplete", "stageInAnyOf"])))

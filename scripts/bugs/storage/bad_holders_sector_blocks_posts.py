#!/usr/bin/env python3
"""One sector of a run in store/holders/ is permanently unreadable, and the device can no longer post in any channel.

Kind: hang
Trigger: ordinary fault
Promise: S18, B14
Got: With three holders online, every post in a channel that the run does not even name got 500 store_failure for 60 s.
c5910364 saves the first post.
Cause: Since 381ca3c2, HolderTable keeps an unreadable run, and getHolders throws for it. Each new post is first looked up
there (Outbox.containsPost), so it fails. No merge ever replaces the run, and a restart changes nothing.
Fix: The rows can be recomputed from the log. Let the lookup of a new post go on without an unreadable run, and let a page
that stays unreadable count as damaged, as a segment does after 10 s.
"""

import sys
import time
from collections import Counter

from audit_client import post_lines
from bad_sector_support import add_bad_sector, post_until_saved
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import poll_until, require_promise, require_setup, run_script

OTHER_CHANNEL = "other"
POST_COUNT = 8000
TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    author, *_ = [lab.add_contact(f"member{index}", channels=(CHANNEL, OTHER_CHANNEL)) for index in range(4)]
    start_connected(lab.nodes)
    post_lines(author, CHANNEL, [str(index) for index in range(POST_COUNT)])
    require_setup(poll_until(lambda: list(author.store_directory.glob("holders/*.run")), 20), "store/holders/ has no run")
    time.sleep(2)
    author.stop_process()
    if not IS_CONTROL:
        run_path = min(author.store_directory.glob("holders/*.run"))
        add_bad_sector(lab, author, run_path, run_path.stat().st_size - 1)
    author.start_process()
    wait_until_connected(lab.nodes)
    results = post_until_saved(author, OTHER_CHANNEL, TIMEOUT_S)
    summary = f"the results of new posts in another channel are {dict(Counter(results))}"
    require_promise(results[-1] == "saved", f"{summary} after {TIMEOUT_S} s")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""One sector of a channel's tombstones is permanently unreadable, and the device can no longer post in that channel.

Kind: hang
Trigger: ordinary fault
Promise: B14
Got: With three holders online, every post, with or without a key, got 500 store_failure for 60 s. c5910364 saves the first post.
Cause: Since 381ca3c2 a read error is an UnreadableFileException, and Tombstones.findRow skips only IndexDamagedException.
Each new post is looked up there (DiskChannelLog.findRepeatMarks), and so is each received message of a forked author
(FeedMatcher). No merge ever replaces the run, and a restart changes nothing.
Fix: Let a page that stays unreadable count as damaged, as a segment does after 10 s, and skip the lookup for a post whose
id the node has just generated.
"""

import sys
import time
from collections import Counter

from bad_sector_support import add_bad_sector, post_until_saved
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from audit_client import DAY_S, get_progress, run_authority_command, set_clock_offset
from storage_support import create_texts, poll_until, require_promise, require_setup, run_script, save_texts, stop_nodes

PRUNER_DELAY_S = 20
TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    save_texts(author, CHANNEL, create_texts("old", 5))
    run_authority_command(lab, author, "channel", "set-retention", CHANNEL, "--days", "1")
    time.sleep(PRUNER_DELAY_S)
    stop_nodes(lab.nodes)
    for node in lab.nodes:
        set_clock_offset(node, 10 * DAY_S)
    start_connected(lab.nodes)
    require_setup(poll_until(lambda: get_progress(author, CHANNEL)["floorOffset"] > 0, 45), "the author has not pruned")
    time.sleep(2)
    author.stop_process()
    if not IS_CONTROL:
        add_bad_sector(lab, author, min(author.store_directory.glob("channel-*/*.tombstones")), 0)
    author.start_process()
    wait_until_connected(lab.nodes)
    results = post_until_saved(author, CHANNEL, TIMEOUT_S)
    summary = f"the results of new posts are {dict(Counter(results))}"
    require_promise(results[-1] == "saved", f"{summary} after {TIMEOUT_S} s")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

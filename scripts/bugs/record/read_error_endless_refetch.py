#!/usr/bin/env python3
"""Reads of a follower's segment fail for a fraction of a second; it then downloads one author's old messages in an endless loop, and gets none of that author's new ones until a restart.

Kind: promise
Trigger: ordinary fault
Promise: C1, S21, M13
Got: 60 s after the last failed read the follower was `behind`, lacked a saved post that four linked members held, and
fetched tens of thousands of duplicates a second. Found under load (run_load.py, seed 9006, --faults read_error,open_error,open_error,kill).
Commit 381ca3c2 passes. The timing decides, so the script repeats the fault up to MAX_FAULT_COUNT times.
Cause: ChannelIndex.addToVector reads the hash of a head below a lost message, as after each repaired range. If that read
fails, it omits the head, and relies on the segment's check to set a lower one. If the check can read the message, nothing
sets a head again. Channel.getFeedEnd is then 0, so MissingFeed requests the feed from sequence 1; FeedMatcher.planAppend
answers DUPLICATE, which counts as progress, and Download.completeClaim lets the same span be requested at once.
Fix: Keep a feed whose head is unreadable in a set that each check and each maintenance adds to the vector again. Propagating
the IOException is not enough, since beginChange has removed the heads. Delay the next request after a span of only duplicates.
"""

import os
import sys
import time

from audit_client import add_laptop, get_channel_path, get_progress, post_lines, post_text, wait_for_count
from cluster import CATCH_UP_TIMEOUT_S, map_concurrently
from fault_support import DiskFaults
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_connected
from record_support import require_promise, run_reduced_case

BATCH_COUNT, BATCH_LINE_COUNT = 40, 20
MAX_FAULT_COUNT = 200
FAULT_DURATION_S = 0.3


def post_history(author: LabNode) -> None:
    for _ in range(BATCH_COUNT):
        post_lines(author, CHANNEL, [os.urandom(400).hex() for _ in range(BATCH_LINE_COUNT)])


def run_read_error_endless_refetch(lab: Lab) -> str:
    """--control omits the read errors."""
    authors = [lab.add_contact("contact"), *(add_laptop(lab, f"author{index}", (CHANNEL,)) for index in range(2))]
    follower = add_laptop(lab, "follower", (CHANNEL,))
    add_laptop(lab, "holder", (CHANNEL,))  # Posts are saved without the follower.
    faults = DiskFaults(lab, follower)
    start_connected(lab.nodes)
    map_concurrently(post_history, authors)
    expected_count = len(authors) * BATCH_COUNT * BATCH_LINE_COUNT
    wait_for_count(follower, CHANNEL, expected_count)
    for fault_count in range(1, MAX_FAULT_COUNT + 1):
        if not IS_CONTROL:
            faults.set_faults(["read"], [f"{follower.store_directory}/channel-*/*.segment"])
        follower.send_request("GET", f"{get_channel_path(CHANNEL)}/history?limit=1000")
        time.sleep(FAULT_DURATION_S)
        faults.clear_faults()
        deadline = time.monotonic() + CATCH_UP_TIMEOUT_S
        fetched_count = follower.get_status()["counters"].get("fetched_messages", 0)
        for author in authors:
            post_text(author, CHANNEL, f"after-fault-{fault_count}")
        expected_count += len(authors)
        while ((progress := get_progress(follower, CHANNEL))["messageCount"] or 0) < expected_count and time.monotonic() < deadline:
            time.sleep(0.1)
        fetched_count = follower.get_status()["counters"].get("fetched_messages", 0) - fetched_count
        require_promise(
            progress["messageCount"] == expected_count,
            f"{CATCH_UP_TIMEOUT_S:.0f} s after fault {fault_count} the follower has {progress['messageCount']} of {expected_count} messages,"
            f" syncState={progress['syncState']} and missingCount={progress['missingCount']}, and has fetched {fetched_count} messages meanwhile",
        )
    assert IS_CONTROL or faults.count_faults() > 0, "no read has failed"
    return f"the follower has all {expected_count} messages after {faults.count_faults()} failed reads"


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_read_error_endless_refetch))

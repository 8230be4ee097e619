#!/usr/bin/env python3
"""Reads of a follower's segment fail for 14 s, and an author posts just afterwards; the follower never gets that saved post, until that author posts again.

Kind: promise
Trigger: ordinary fault
Promise: C1, C10, M13
Got: on 381ca3c2, 60 s after the last failed read the follower lacked one or two saved posts that four linked members held,
with syncState=unknown, and sent no request. The next post of the same author released them.
Cause: after 10 s the unreadable messages count as lost, so a pushed post does not attach, and RangeVerifier.onAppendFailed
puts it into the feed's reorder buffer. The log's recovery then restores the feed without an append.
MissingFeeds.refreshAllFeeds raises storedSequence, but only an append or a floor drains the buffer, and
MissingFeed.findUnclaimedSequence skips a buffered range, so the post is neither appended nor requested.
Fix: Call RangeVerifier.drainReorderBuffer for each feed after refreshAllFeeds, in ChannelCatchUp.restartComparisons.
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
MAX_FAULT_COUNT = 6  # The post must arrive between the end of the errors and the recovery.
FAULT_DURATION_S = 14


def post_history(author: LabNode) -> None:
    for _ in range(BATCH_COUNT):
        post_lines(author, CHANNEL, [os.urandom(400).hex() for _ in range(BATCH_LINE_COUNT)])


def run_recovered_log_strands_buffered_post(lab: Lab) -> str:
    """--control omits the read errors and their duration."""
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
        time.sleep(0 if IS_CONTROL else FAULT_DURATION_S)
        faults.clear_faults()
        for author in authors:
            post_text(author, CHANNEL, f"after-fault-{fault_count}")
        expected_count += len(authors)
        deadline = time.monotonic() + CATCH_UP_TIMEOUT_S
        while ((progress := get_progress(follower, CHANNEL))["messageCount"] or 0) < expected_count and time.monotonic() < deadline:
            time.sleep(0.1)
        require_promise(
            progress["messageCount"] == expected_count,
            f"{CATCH_UP_TIMEOUT_S:.0f} s after fault {fault_count} the follower has {progress['messageCount']} of {expected_count} messages,"
            f" with syncState={progress['syncState']} and missingCount={progress['missingCount']}",
        )
    assert IS_CONTROL or faults.count_faults() > 0, "no read has failed"
    return f"the follower has all {expected_count} messages after {faults.count_faults()} failed reads"


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_recovered_log_strands_buffered_post))

#!/usr/bin/env python3
"""An author's feed has forked once, after the loss of its store; an on-demand page of its later batched posts costs many times its size.

Kind: wrong answer
Trigger: ordinary fault
Promise: G8, G9: an on-demand channel gets no backlog, and docs/budgets.md measures 285 KB for a session with three pages of 50 KB.
Got: Four pages of 50 messages of 1 KB, posted offline, cost 1.1 to 2.2 MB each. Without the fork (--control) they cost 55 to 102 KB.
Cause: ReadJob.addQueries merges consecutive positions only if countBranches(author) <= 1, which stays false for good. Each message then has its own query,
and each range extends to the next signature, up to 128 KiB later. Posts that were made offline or in a batch share one signature.
Fix: Merge consecutive positions of one branch, or omit a query whose message is in a range that the response already has.
"""

from __future__ import annotations

import os
import sys

from budget_support import describe_page, follow_channel, post_random_lines, read_page, sync_channels
from clients_support import CHANNEL, IS_CONTROL, enroll_device, get_progress, require_promise, run_case, wait_for_condition
from cluster import Cluster, require_condition

POST_COUNT = 200
PAGE_SIZE = 50
MAX_PAGE_BYTES = 500_000


def run_scenario(cluster: Cluster) -> str:
    _, author, *holders = cluster.start_nodes([[], *[[CHANNEL]] * 4])
    post_random_lines(author, 10, 100)
    if not IS_CONTROL:
        for node in author, *holders:
            node.stop_process()
        author.erase_store()
        author.start_process()
        author.post_message(CHANNEL, wait="stored")
        wait_for_condition(lambda: get_progress(author)["messageCount"] == 1, "the author has not signed its post")
        for holder in holders:
            holder.start_process()
        wait_for_condition(lambda: get_progress(author)["messageCount"] == 11, "the author lacks its earlier branch")
    author.set_online(False)
    for _ in range(POST_COUNT):
        author.post_message(CHANNEL, os.urandom(1000), "stored")
    require_condition(sync_channels(author)["unsavedCount"] == 0, "the posts are not saved")
    phone = enroll_device(cluster)
    phone.start_process(offline=True)
    follow_channel(phone, priority="on-demand")
    sync_channels(phone)
    byte_counts, options = [], {}
    for _ in range(POST_COUNT // PAGE_SIZE):
        start_bytes = phone.get_status()["receivedBytes"]
        page = read_page(phone, preview="true", limit=PAGE_SIZE, **options)
        require_condition(len(page["messages"]) == PAGE_SIZE, f"the page has {describe_page(page)}")
        byte_counts.append(phone.get_status()["receivedBytes"] - start_bytes)
        options = {"before": page["next"]}
    summary = f"pages of {PAGE_SIZE} messages of 1 KB cost {[count // 1000 for count in byte_counts]} KB"
    require_promise(max(byte_counts) <= MAX_PAGE_BYTES, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

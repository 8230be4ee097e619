#!/usr/bin/env python3
"""An author is restored from a backup and has lost one unsaved post; its release omits the saved posts in that backup, and
a reader gets a later post of another channel before them.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O2, O11, P9
Got: A new reader's device stream is [chat, job]; job was saved before chat was posted, and its holders are online.
Cause: DependencyAuditor.firstNewSequences is set once (putIfAbsent), never removed, and stored whenever a dependency is
unresolved, which it is for a minute after any two posts in quick succession in two channels. The backup therefore has the
first sequence number that an earlier process signed, here 1. auditChannel releases the lost post with the surviving
sequence number min(feed length, 1 - 1) = 0. RecoveredHeads names only messages that peers have supplied, and none of the backup.
Fix: Record the log's heads at the time that a dependency is first found missing (addRecoveredDependencies), and name them in
the release. At least remove a channel's first new sequence number when a peer supplies an own message that names an unknown post.
"""

import os
import sys
import time

from audit_client import get_channel_path, post_text
from netlab import IS_CONTROL, start_all
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, limit_downlink, post_backlog, post_unsaved_pair, read_stream_texts,
    require_order, require_setup, run_script, start_current, stop_nodes, wait_for_texts,
)


def run_restored_release_skips_backup(lab) -> str:
    """--control waits for the first post in jobs to be saved before the first post in chat."""
    author, *holders = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    reader = add_phone(lab, "reader", BOTH_CHANNELS)
    start_current(laptops)
    if IS_CONTROL:
        post_text(author, JOBS, "first-job")
        post_text(author, CHAT, "first-chat")
    else:
        post_unsaved_pair(author, holders[0], "first-job", "first-chat")
    post_backlog(author, JOBS, 60, 20_000)
    post_text(author, JOBS, "job")
    time.sleep(2)
    author.stop_process()
    snapshot = author.copy_store()
    start_current([author])

    # The author is killed before its uplink has carried the large post in jobs.
    for node in holders:
        node.call_api("DELETE", get_channel_path(JOBS))
    time.sleep(3)
    author.host.run_script("tc qdisc replace dev wan0 root tbf rate 100kbit burst 8k latency 100ms")
    post_text(author, JOBS, "lost " + os.urandom(32_000).hex(), wait="stored")
    post_text(author, CHAT, "chat")
    author.kill_process()
    author.restore_store(snapshot)
    author.host.run_script("tc qdisc delete dev wan0 root")
    stop_nodes(holders)
    start_all(laptops)
    wait_for_texts(holders[0], ["chat"], timeout_s=120)
    require_setup("lost" not in read_stream_texts(holders[0], JOBS), "the post in jobs has reached a member")

    limit_downlink(lab, reader, 1)
    reader.start_process()
    wait_for_texts(reader, ["job", "chat"])
    return f"the device stream is {require_order(reader, ['job', 'chat'])}"


if __name__ == "__main__":
    sys.exit(run_script(run_restored_release_skips_backup))

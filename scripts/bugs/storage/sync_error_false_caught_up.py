#!/usr/bin/env python3
"""A follower's syncs fail while four members offer it one saved post for 40 s; they go offline, the disk recovers, and the
follower reports caughtUp without that post.

Kind: wrong answer
Trigger: ordinary fault
Promise: C5, C8, S18
Got: caughtUp=true with the saved post missing. Meanwhile the follower has fetched and discarded it about 300 times a second.
Cause: Each append succeeds, so the offer ends and no range is ever detached; only those become BacklogEvidence. The failed
sync then discards the record, and ChannelSession.onLogDamaged adds evidence only for damaged messages. A longer backlog
gets evidence from a preview that is ahead of the log.
Fix: When a recovery discards unsynced records, take the heads that the log has lost as evidence, like those of a preview.
Pause the fetch after a failed sync, as Channel.appendRange does after a failed write.
"""

import sys
import time

from audit_client import get_progress, post_text, wait_for_count
from netlab import CHANNEL, IS_CONTROL, start_connected, wait_until_connected
from storage_support import DiskFaults, add_member, describe_progress, poll_until, read_stream, require_promise, run_script, stop_nodes

REACH_TIME_S = 40


def run_sync_error_false_caught_up(lab) -> str:
    """--control fails the writes instead of the syncs."""
    lab.add_contact("contact", channels=(), device_class="phone")
    author, *holders = [add_member(lab, f"member{index}") for index in range(4)]
    follower = add_member(lab, "follower", device_class="phone")
    faults = DiskFaults(lab, follower)
    start_connected(lab.nodes)
    post_text(author, CHANNEL, "first")
    wait_for_count(follower, CHANNEL, 1)
    follower.set_online(False)
    post_text(author, CHANNEL, "second")
    faults.set_faults(["write" if IS_CONTROL else "sync"], [f"{follower.store_directory}/*.segment"])
    follower.set_online(True)
    wait_until_connected(lab.nodes)
    time.sleep(REACH_TIME_S)
    print(f"with the holders online: {describe_progress(follower)}, {faults.count_faults()} failed calls")
    stop_nodes([author, *holders])
    time.sleep(3)
    faults.clear_faults()

    poll_until(lambda: get_progress(follower, CHANNEL)["caughtUp"], 40)
    is_caught_up = get_progress(follower, CHANNEL)["caughtUp"]
    missing_count = 2 - len(read_stream(follower).texts)
    summary = f"after the holders have left, the follower has caughtUp={is_caught_up} and lacks {missing_count} saved posts"
    require_promise(not is_caught_up or missing_count == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_sync_error_false_caught_up))

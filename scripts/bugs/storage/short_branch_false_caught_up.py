#!/usr/bin/env python3
"""A phone on a slow link fetches the shorter branch of a forked feed for 40 s; its sources go offline, and it reports
caughtUp without the rest of those saved posts.

Kind: wrong answer
Trigger: ordinary fault
Promise: C3, C5, C8, O7
Got: syncState is `unknown` during the download, never `behind`. Then caughtUp=true, with about 70 of 150 saved posts missing.
Cause: PreviewFetcher.requestEvidence measures an offer's gap from MissingFeed.storedSequence, the end of the longest stored
branch. For a shorter branch that is negative, so its head is never requested as BacklogEvidence. MissingFeeds.updateFeed
likewise counts the whole branch as one missing message, so no preview is requested either.
Fix: Request evidence for every offered head that the log lacks (MissingFeeds.isMissing), whatever its sequence number, and
for each missing branch of a feed. DependencyEvidence.isMissing compares with the feed's end in the same way.
"""

import os
import sys
import time

from audit_client import get_progress, post_lines, wait_for_count
from netlab import CHANNEL, IS_CONTROL, start_all, start_connected, wait_until_connected
from storage_support import add_member, create_texts, describe_progress, poll_until, read_stream, require_promise, require_setup, run_script, stop_nodes

SAVED_COUNT = 150
SAVED_BYTES = 50_000
FORK_COUNT = 20 if IS_CONTROL else 200
DOWNLINK_MBIT = 0.5
REACH_TIME_S = 40


def run_short_branch_false_caught_up(lab) -> str:
    """--control makes the branch that the follower has the shorter one."""
    first_contact = lab.add_contact("contact", channels=(), device_class="phone")
    last_contact = lab.add_contact("last-contact", channels=(), device_class="phone")
    author, *holders = [add_member(lab, f"member{index}") for index in range(4)]
    follower = add_member(lab, "follower", device_class="phone")
    start_connected([first_contact, author, *holders])
    post_lines(author, CHANNEL, [f"{text} {os.urandom(SAVED_BYTES // 2).hex()}" for text in create_texts("saved", SAVED_COUNT)])
    stop_nodes([author, *holders])
    author.erase_store()
    start_all([author, follower])
    wait_until_connected([first_contact, author, follower])
    author.call_api("POST", f"/v1/channels/{CHANNEL}/lines?wait=stored", "\n".join(create_texts("fork", FORK_COUNT)).encode())
    wait_for_count(follower, CHANNEL, FORK_COUNT)
    follower.set_online(False)
    start_all(holders)
    for node in [author, *holders]:
        wait_for_count(node, CHANNEL, SAVED_COUNT + FORK_COUNT)
    lab.core.limit_rate(follower.host.core_interface, DOWNLINK_MBIT)
    follower.set_online(True)
    wait_until_connected([first_contact, author, *holders, follower])
    time.sleep(REACH_TIME_S)
    print(f"with the holders online: {describe_progress(follower)}")
    stop_nodes([first_contact, author, *holders])
    last_contact.start_process()

    poll_until(lambda: get_progress(follower, CHANNEL)["caughtUp"], 60)
    is_caught_up = get_progress(follower, CHANNEL)["caughtUp"]
    missing_count = SAVED_COUNT + FORK_COUNT - len(read_stream(follower).texts)
    require_setup(missing_count > 0, "the follower has fetched the whole backlog")
    summary = f"after the holders have left, the follower has caughtUp={is_caught_up} and lacks {missing_count} saved posts"
    require_promise(not is_caught_up, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_short_branch_false_caught_up))

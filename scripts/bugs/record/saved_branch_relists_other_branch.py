#!/usr/bin/env python3
"""A forked author saves the head of its recovered branch, and then lists the saved posts of its new branch as unsaved.

Kind: wrong answer
Trigger: ordinary fault
Promise: S14, A8
Got: The post was listed for 1.2 to 2.6 s, while its state by id was `saved` (4 of 4 runs). In run_load.py, seed 9603, five were for about 4 s.
Cause: From the code: Watermark.removeRedundantRecords ignores branches. It removes the record of a saved post that is no longer
a head when the same holders acknowledge a message of another branch whose sequence number is at least as high.
"""

import base64
import json
import os
import sys
import time

from audit_client import get_channel_path, get_progress, post_text, read_texts, wait_for_condition, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from record_support import require_promise, run_reduced_case
from shaper import LinkProfile, attach_shaper

OLD_POST_COUNT = 60
NEW_POST_COUNT = 16


def create_large_text() -> str:
    return base64.b64encode(os.urandom(40_000)).decode()


def run_saved_branch_relists_other_branch(lab: Lab) -> str:
    """--control keeps the author's store, so that its feed does not fork."""
    holders = [lab.add_contact(f"holder{index}") for index in range(3)]
    empty_peer = lab.add_contact("empty")
    author = lab.add_private_node("author")
    start_connected([*holders, author])
    for _ in range(OLD_POST_COUNT):
        post_text(author, CHANNEL, create_large_text())
    for node in [author, *holders]:
        node.stop_process()
    if not IS_CONTROL:
        author.erase_store()
    start_connected([empty_peer, author])
    saved_id = post_text(author, CHANNEL, "fork", wait="stored")
    wait_for_condition(lambda: "fork" in read_texts(empty_peer, CHANNEL), "empty_peer lacks the post")
    message_count = get_progress(author, CHANNEL)["messageCount"]
    for index in range(NEW_POST_COUNT):
        post_text(author, CHANNEL, create_large_text(), wait="stored")
        wait_for_count(empty_peer, CHANNEL, message_count + index + 1)
    for node in (author, empty_peer):
        node.stop_process()

    # The download of the old branch ends while the new branch is still being uploaded.
    attach_shaper(lab, author.router, LinkProfile(rate_mbit=2, delay_ms=10), LinkProfile(rate_mbit=0.3, delay_ms=10))
    start_connected([*holders, author])

    def get_state() -> str:
        return json.loads(author.call_api("GET", f"{get_channel_path(CHANNEL)}/messages/{saved_id}").body)["state"]

    wait_for_condition(lambda: get_state() == "saved", "the first post of the new branch is not saved")
    listing_times, states = [], set()

    def poll_stored_posts() -> bool:
        """Records whether saved_id is listed, and returns whether both branches are complete and saved."""
        posts = json.loads(author.call_api("GET", "/v1/posts?state=stored").body)["posts"]
        if any(post["id"] == saved_id for post in posts):
            listing_times.append(time.monotonic())
            states.add(get_state())
        progress = get_progress(author, CHANNEL)
        print(f"{time.monotonic():.1f}: {len(posts)} listed, unsavedCount={progress['unsavedCount']} messageCount={progress['messageCount']}")
        return not posts and progress["messageCount"] == OLD_POST_COUNT + NEW_POST_COUNT + 1

    wait_for_condition(poll_stored_posts, "the author has missing or unsaved posts", timeout_s=120)
    duration_s = listing_times[-1] - listing_times[0] if listing_times else 0
    summary = f"{len(listing_times)} replies in {duration_s:.1f} s list the saved post as stored; its states by id: {sorted(states)}"
    require_promise(not listing_times, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_saved_branch_relists_other_branch))

#!/usr/bin/env python3
"""A follower with `since` becomes the holder of an author that was once restored from a backup; its stream then has that
author's excluded side branch after the post that follows it.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O1, O8, O26
Got: the stream is [recent, last, side0, side1], although `since` was never lowered.
Cause: The hidden fetch of the longest branch closes the excluded floor, which also covered the side branch. Peers' offers of
  that branch then become acceptable, and FeedMatcher.selectKind finds no floor above it, so it gets offsets.
"""

import sys
import time

from audit_client import follow_channel, read_texts, wait_until_current
from lowered_since_misses_fork import create_forked_feed
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    add_members, get_post_status, poll_until, post_texts, require_promise, run_script, start_members, stop_members,
    take_since_ms, wait_for_texts,
)


def run_scenario(lab: Lab) -> str:
    """--control keeps a third holder without `since` online."""
    author, *holders = create_forked_feed(lab, True)
    since_ms = take_since_ms()
    post_texts(author, ["recent"])
    stop_members(*holders)  # The author offers the longer branch first, so that the phone adds only one floor.
    (phone,) = add_members(lab, "phone", channels=(), device_class="phone")
    start_members(lab, phone)
    follow_channel(phone, CHANNEL, since=since_ms)
    wait_until_current(phone, CHANNEL)
    wait_for_texts([phone], ["recent"])
    start_members(lab, *(holders if IS_CONTROL else holders[:2]))

    (message_id,) = post_texts(author, ["last"], wait="stored")
    poll_until(lambda: get_post_status(author, message_id)["state"] == "saved", 40)
    time.sleep(25)
    texts = read_texts(phone, CHANNEL)
    summary = f"the stream is {texts}, and the last post is {get_post_status(author, message_id)['state']}"
    require_promise(texts == ["recent", "last"], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

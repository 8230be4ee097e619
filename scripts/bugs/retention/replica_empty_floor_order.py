#!/usr/bin/env python3
"""A `since` follower that has no message of an author unfollows and is recruited as a replica; when it follows again with the same `since`, old and new posts are interleaved.

Kind: wrong answer
Trigger: plain use
Promise: promise 3
Got: sequences 1501 to 1503, 1 to 648, 1504, 649 to 1134, 1505 and so on.
Cause: ProvisionalFloors.isRequired makes a replica fetch below an excluded floor that has no successor. The post for which it was
  recruited attaches to that floor before or during the fetch, and every message gets its offset on arrival.
Fix: while the history below a floor without a successor is required, defer appends above that floor.
"""

import os
import sys
import time

from audit_client import follow_channel, post_lines, read_messages, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    add_members, create_texts, get_post_status, poll_until, post_texts, require_promise, run_script, start_members, stop_members,
    take_since_ms, unfollow_channel,
)

OLD_MESSAGE_COUNT = 1_500
NEW_TEXTS = create_texts("new", 8)
DOWNLINK_MBIT = 2


def run_scenario(lab: Lab) -> str:
    author, *holders = add_members(lab, "author", "second", "third", "fourth")
    reader = lab.add_private_node("reader", channels=())
    start_members(lab, author, *holders)
    post_lines(author, CHANNEL, [f"old{index} {os.urandom(400).hex()}" for index in range(OLD_MESSAGE_COUNT)])
    since_ms = take_since_ms()
    reader.router.limit_rate("lan0", DOWNLINK_MBIT)
    start_members(lab, reader)
    follow_channel(reader, CHANNEL, since=since_ms)
    wait_until_current(reader, CHANNEL)
    unfollow_channel(reader)
    if not IS_CONTROL:
        stop_members(holders[-1])  # The author needs the reader as a replica.
    time.sleep(3)
    for text in NEW_TEXTS:
        (message_id,) = post_texts(author, [text], wait="stored")
        time.sleep(1)
    poll_until(lambda: get_post_status(author, message_id)["state"] == "saved", 30)
    follow_channel(reader, CHANNEL, since=since_ms)
    wait_for_condition(lambda: any(message["text"] == NEW_TEXTS[-1] for message in read_messages(reader, CHANNEL)), "no last post")
    sequences = [message["sequence"] for message in read_messages(reader, CHANNEL)]
    inversions = [pair for pair in zip(sequences, sequences[1:]) if pair[1] != pair[0] + 1]
    require_promise(not inversions, f"the stream of {len(sequences)} messages has the adjacent sequences {inversions}")
    return f"the stream has {len(sequences)} messages in order"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

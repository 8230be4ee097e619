#!/usr/bin/env python3
"""Retention is extended, and an author that still holds its old messages returns and posts; a follower without `since` gets the new post in the middle of the old ones.

Kind: wrong answer
Trigger: plain use
Promise: promise 3
Got: both streams have sequence 1501 after 240 to 810 of the author's 1,500 earlier messages, and then the rest.
Cause: The follower has a pruned floor without a successor, from the floor ends in comparisons. FloorSelector.confirmFloor lets the
  holder outvote it because no successor exists at that moment, and the fetch of the history starts. The floor stays attachable
  meanwhile, so a message that is pushed during the fetch is appended and delivered at once.
Fix: while the history below a floor without a successor is being fetched, defer appends above that floor.
"""

import os
import sys
import time

from audit_client import get_progress, post_lines, read_messages, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, poll_until, post_texts, require_promise, run_script, set_retention, start_members,
    stop_members, wait_for_floor,
)

OLD_MESSAGE_COUNT = 1_500
DOWNLINK_MBIT = 2


def run_scenario(lab: Lab) -> str:
    author, *members = add_members(lab, "author", "second", "third", "fourth")
    reader = lab.add_private_node("reader")
    start_members(lab, author, *members)
    post_lines(author, CHANNEL, [f"old{index} {os.urandom(400).hex()}" for index in range(OLD_MESSAGE_COUNT)])
    set_retention(lab, [author, *members], 1)
    stop_members(author)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)
    advance_clocks(lab, 2)
    start_members(lab, *members)
    wait_for_floor(members, OLD_MESSAGE_COUNT)
    set_retention(lab, members, 30)
    reader.router.limit_rate("lan0", DOWNLINK_MBIT)
    if IS_CONTROL:
        start_members(lab, author)  # The reader's first poll includes the holder.
        stop_members(members[-1])
    start_members(lab, reader)
    if not IS_CONTROL:
        wait_until_current(reader, CHANNEL)
        start_members(lab, author)
    poll_until(lambda: get_progress(reader, CHANNEL)["messageCount"] > 1, 20, 0.05)
    post_texts(author, ["new"], wait="stored")
    wait_for_condition(lambda: any(message["text"] == "new" for message in read_messages(reader, CHANNEL)), "the reader lacks the new post")
    wait_until_current(reader, CHANNEL)
    for channel in (CHANNEL, None):
        sequences = [message["sequence"] for message in read_messages(reader, channel)]
        inversions = [pair for pair in zip(sequences, sequences[1:]) if pair[1] != pair[0] + 1]
        require_promise(not inversions, f"the {channel or 'device'} stream of {len(sequences)} messages has the adjacent sequences {inversions}")
    return f"the streams have {len(sequences)} messages in order"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

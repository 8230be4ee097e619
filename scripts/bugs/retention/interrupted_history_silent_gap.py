#!/usr/bin/env python3
"""Retention is extended, and the only holder of old messages crashes while a follower fetches them; its streams omit the rest without a 410.

Kind: wrong answer
Trigger: ordinary fault
Promise: promise 3, R7, docs/retention.md ("except of a gap within an author's messages")
Got: A read of either stream from the start has the sequences 1 to 162 and then 1501, with status 200. When the holder
returns, the follower stays `current` without the other messages, which the policy of 30 days has not ended.
Cause: The floor is pruned again, and its gap takes an offset after the fetched messages. From the code: the floor was the
feed's first branch and the fetched history is a later one, so Extent.isLeadingGap, which tests for branch 0, lets a reader
from the start skip that gap.
Fix: Record in the floor's header whether the feed had delivered messages, instead of deriving that from the branch's index.
"""

import os
import sys
import time

from audit_client import GAP_MARKER, get_progress, post_lines, read_texts_across_gaps, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, post_texts, require_promise, run_script, set_retention, start_members, stop_members,
    wait_for_floor,
)

OLD_MESSAGE_COUNT = 1_500
LAST_OLD_TEXT = f"old{OLD_MESSAGE_COUNT - 1}"
DOWNLINK_MBIT = 2


def run_scenario(lab: Lab) -> str:
    author, *members, holder = add_members(lab, "author", "second", "third", "fourth", "holder")
    reader = lab.add_private_node("reader")
    start_members(lab, author, *members, holder)
    post_lines(author, CHANNEL, [f"old{index} {os.urandom(400).hex()}" for index in range(OLD_MESSAGE_COUNT)])
    set_retention(lab, [author, *members, holder], 1)
    stop_members(holder)
    time.sleep(PRUNER_DELAY_S)
    stop_members(author, *members)
    advance_clocks(lab, 2)
    start_members(lab, author, *members)
    wait_for_floor([author, *members], OLD_MESSAGE_COUNT)
    set_retention(lab, [author, *members], 30)
    reader.router.limit_rate("lan0", DOWNLINK_MBIT)
    start_members(lab, reader)
    wait_until_current(reader, CHANNEL)
    start_members(lab, holder)
    wait_for_condition(lambda: get_progress(reader, CHANNEL)["messageCount"] > 1, "the reader has no old message")
    if not IS_CONTROL:
        holder.kill_process()
    post_texts(author, ["new"], wait="stored")
    wait_for_condition(lambda: "new" in read_texts_across_gaps(reader, CHANNEL), "the reader lacks the new post")
    for channel in (CHANNEL, None):
        received_texts = read_texts_across_gaps(reader, channel)
        previous_text = received_texts[received_texts.index("new") - 1]
        summary = f"in the {channel or 'device'} stream, the post after {LAST_OLD_TEXT} follows {previous_text}"
        require_promise(previous_text in (LAST_OLD_TEXT, GAP_MARKER), summary + ", without a 410")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

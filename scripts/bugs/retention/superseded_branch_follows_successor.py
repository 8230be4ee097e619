#!/usr/bin/env python3
"""Retention is off, and a linked laptop keeps posts below its peers' floor; a new follower's stream omits them, and has its 410 after the later post.

Kind: wrong answer
Trigger: plain use
Promise: R6, B3, docs/retention.md: a reader that begins after a backfill "never" gets `PRUNED`
Got: The laptop's stream is ten posts, a gap and `new`. A follower that links to it before it follows has the ten posts in its pages. Its
    stream, first read after that, is `new` and then a 410 `pruned` that precedes nothing. In the control run it has all posts in order.
Cause: FloorServer.offerSupersededHeads offers the branch outside the poll's answer. The follower adds the floor and appends its
    successor without waiting for that branch, which thus is backfill. ChannelIndex.startsUnreportedBackfill then adds a gap, which
    a reader from the start does not skip, because it follows a message.
Fix: Name the retained branch in the answer, and fetch it before the floor's successors. Let a reader that began after a backfill skip its gap.
"""

import sys
import time

from audit_client import (
    GAP_MARKER, follow_channel, post_text, read_history, read_texts_across_gaps, wait_for_condition, wait_for_count, wait_until_current,
)
from netlab import CHANNEL, IS_CONTROL, get_peer_ids
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, post_texts, require_promise, run_script, set_retention, start_members, stop_members,
    wait_for_floor,
)

TEXTS = create_texts("kept", 10)
NEW_TEXT = "new"


def run_scenario(lab) -> str:
    """--control lets the laptop receive the last pruned post."""
    (reader,) = add_members(lab, "reader", channels=())
    reader.is_contact = False
    *followers, laptop = add_members(lab, "author", "second", "third", "fourth", "laptop")
    author = followers[0]
    start_members(lab, *followers, laptop)
    post_texts(author, [*TEXTS, "last-pruned"] if IS_CONTROL else TEXTS)
    wait_for_count(laptop, CHANNEL, len(TEXTS) + IS_CONTROL)
    laptop.stop_process()
    if not IS_CONTROL:
        post_text(author, CHANNEL, "last-pruned")
    set_retention(lab, followers, 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*followers)
    advance_clocks(lab, 3)
    start_members(lab, *followers)
    wait_for_floor(followers, len(TEXTS) + 1)
    set_retention(lab, followers, 0)
    start_members(lab, laptop)
    post_text(author, CHANNEL, NEW_TEXT)
    wait_until_current(laptop, CHANNEL)
    time.sleep(3)

    start_members(lab, reader)
    wait_for_condition(lambda: laptop.id in get_peer_ids(reader), "the reader has no link to the laptop")
    follow_channel(reader, CHANNEL)
    wait_until_current(reader, CHANNEL)
    time.sleep(5)
    paged_count = len({message["text"] for message in read_history(reader, CHANNEL)} & set(TEXTS))
    texts = read_texts_across_gaps(reader, CHANNEL)
    summary = f"the pages have {paged_count} of {len(TEXTS)} kept posts; the stream is {texts}"
    require_promise(NEW_TEXT in texts and GAP_MARKER not in texts[texts.index(NEW_TEXT) :], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

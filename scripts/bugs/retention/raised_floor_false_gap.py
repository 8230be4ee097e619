#!/usr/bin/env python3
"""A new device's first source goes offline before it has sent any message of one author, and the next sources have pruned more;
every later read from the start then gets 410 `pruned`, although no author's messages have a gap.

Kind: wrong answer
Trigger: ordinary fault
Promise: R10 (docs/retention.md: a reader from the start is told only of a gap within an author's messages)
Got: A new reader from the start gets ['short', <pruned>, 'later']; `later` is its author's first message on that device.
run_load.py with all features shows it after an erased store (seeds 9101, 9105 and 9108).
Cause: FloorGaps.addFloor takes a feed with any branch for known, also one that has only a floor. The second floor starts a
second branch, and ChannelIndex.isLeadingGap accepts only branch 0.
Fix: In both, test whether the feed has had a message (Feed.hadMessagesBelow), and not whether it has a branch.
"""

import os
import sys
import time

from audit_client import GAP_MARKER, read_texts, read_texts_across_gaps, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, post_texts, require_precondition, require_promise, run_script, set_retention,
    start_members, stop_members, wait_for_floor,
)

LARGE_COUNT = 3
LARGE_BYTES = 64_000
DOWNLOAD_QUOTA_BYTES = 50_000  # Below LARGE_BYTES, so that the reader gets the floor and no message.


def run_scenario(lab) -> str:
    """--control omits the first source."""
    *members, first_source, reader = add_members(lab, "author", "other-author", "third", "first-source", "reader")
    author, other_author = members[:2]
    start_members(lab, *members, first_source)
    post_texts(author, ["oldest"])
    set_retention(lab, [*members, first_source], 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members, first_source)

    advance_clocks(lab, 2)
    start_members(lab, *members, first_source)
    wait_for_floor([*members, first_source], 1)
    for index in range(LARGE_COUNT):
        author.save_message(CHANNEL, f"large{index} ".encode() + os.urandom(LARGE_BYTES))
    set_retention(lab, [*members, first_source], 1)  # The next pruning run stores the holding times of the large posts.
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members, first_source)

    advance_clocks(lab, 4)
    start_members(lab, *members)
    wait_for_floor(members, 1 + LARGE_COUNT)
    post_texts(author, ["later"], wait="stored")
    wait_for_condition(lambda: "later" in read_texts(other_author, CHANNEL), "the later post has not spread")
    stop_members(*members)

    if not IS_CONTROL:
        reader.host.add_filter("input", f"iifname != lo meta length > 1000 quota over {DOWNLOAD_QUOTA_BYTES} bytes drop")
        start_members(lab, first_source, reader)
        post_texts(reader, ["short"], wait="stored")
        wait_for_condition(lambda: read_texts(reader, CHANNEL), "the reader's own post is not in its stream")
        first_source.kill_process()
        texts = read_texts(reader, CHANNEL)
        require_precondition(texts == ["short"], f"the first source has delivered a message: {[text[:8] for text in texts]}")
        reader.host.clear_filters()
        reader.stop_process()
    start_members(lab, *members)
    start_members(lab, reader)
    wait_for_condition(lambda: "later" in read_texts_across_gaps(reader, CHANNEL), "the reader lacks the later post")
    wait_until_current(reader, CHANNEL)
    texts = read_texts_across_gaps(reader, CHANNEL)
    require_promise(GAP_MARKER not in texts, f"a reader from the start gets {texts}")
    return f"a reader from the start gets {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""Retention prunes both branches of a restored author before its next post; a follower that holds one of them gets no later post.

Kind: hang
Trigger: ordinary fault
Promise: B15, C1, O7, O26
Got: The reader lacks all three later saved posts after 65 s, and is `behind`. BALTIC_RELEASED delivers them at once.
Cause: OwnFeed.addPrunedBranches makes the next post name the pruned side branch. The reader's log accepts that dependency only if it
  has the message or a floor above it. FloorServer.findUnheldAnswer answers the reader's poll with the highest floor, which is the end
  of the main branch. The reader holds that message, so it adds no floor, and the post stays blocked.
Fix: Accept a dependency that a poll has shown to be pruned, or answer with the floor of its own branch.
"""

import sys
import time

from audit_client import GAP_MARKER, read_texts_across_gaps, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    DELIVERY_TIMEOUT_S, PRUNER_DELAY_S, add_members, advance_clocks, create_texts, poll_until, post_texts, require_promise,
    run_script, set_retention, start_members, stop_members, wait_for_floor,
)

SIDE_TEXTS, MAIN_TEXTS = create_texts("side", 2), create_texts("main", 3)
RECENT_TEXTS = create_texts("recent", 3)
OLD_MESSAGE_COUNT = 1 + len(SIDE_TEXTS) + len(MAIN_TEXTS)


def run_scenario(lab: Lab) -> str:
    """--control omits the restore."""
    author, *holders = members = add_members(lab, "author", "second", "third", "fourth")
    (reader,) = add_members(lab, "reader")
    start_members(lab, *members)
    post_texts(author, ["base"])
    stop_members(author)
    snapshot = author.copy_store()
    start_members(lab, author)
    post_texts(author, SIDE_TEXTS)
    stop_members(*members)
    if not IS_CONTROL:
        author.restore_store(snapshot)
    start_members(lab, author, reader)
    post_texts(author, MAIN_TEXTS, wait="stored")
    wait_for_count(reader, CHANNEL, OLD_MESSAGE_COUNT - (0 if IS_CONTROL else len(SIDE_TEXTS)))
    stop_members(reader)
    start_members(lab, *holders)
    for member in members:
        wait_for_count(member, CHANNEL, OLD_MESSAGE_COUNT)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)

    advance_clocks(lab, 2)
    start_members(lab, *members)
    set_retention(lab, members, 1)
    wait_for_floor(members, OLD_MESSAGE_COUNT)
    post_texts(author, RECENT_TEXTS)
    start_members(lab, reader)
    poll_until(lambda: RECENT_TEXTS[-1] in read_texts_across_gaps(reader, CHANNEL), DELIVERY_TIMEOUT_S)
    # Readers are told of the side branch, which retention has removed before this device fetched it.
    expected_texts = ["base", *(SIDE_TEXTS + MAIN_TEXTS if IS_CONTROL else [*MAIN_TEXTS, GAP_MARKER]), *RECENT_TEXTS]
    texts = read_texts_across_gaps(reader, CHANNEL)
    require_promise(texts == expected_texts, f"the stream is {texts}, expected {expected_texts}; the author and three holders are online")
    require_promise(
        poll_until(lambda: read_texts_across_gaps(reader)[-len(RECENT_TEXTS):] == RECENT_TEXTS, DELIVERY_TIMEOUT_S),
        f"the device stream does not end with {RECENT_TEXTS}",
    )
    return f"the stream is {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

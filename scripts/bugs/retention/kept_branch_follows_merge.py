#!/usr/bin/env python3
"""Retention has pruned a restored author's branches, and a returning member still holds the shorter one; a new follower gets that
branch from it after the posts that merge it.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O1, O8, O26
Got: a stream such as [recent0, recent1, recent2, main0].
Cause, by reading: The new follower adds the pruned floor of the longer branch, and the log accepts any dependency below a floor.
  RangeVerifier.isBranchExpected defers the merging post only while the head of the shorter branch is offered or withheld.
"""

import sys
import time
from collections.abc import Sequence

from audit_client import GAP_MARKER, read_texts_across_gaps, wait_for_condition, wait_for_count, wait_until_current
from netlab import IS_CONTROL, Lab, LabNode
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, post_texts, require_promise, run_script, set_retention,
    start_members, stop_members, wait_for_floor,
)

CHANNELS = create_texts("crew", 8)  # The order depends on a race in each channel.
BASE_TEXTS, RECENT_TEXTS = create_texts("base", 2), create_texts("recent", 3)
OBSERVATION_S = 8


def post_to_channels(author: LabNode, texts: Sequence[str], wait: str = "saved") -> None:
    for channel in CHANNELS:
        post_texts(author, texts, channel, wait)


def wait_for_counts(nodes: Sequence[LabNode], expected_count: int) -> None:
    for node in nodes:
        for channel in CHANNELS:
            wait_for_count(node, channel, expected_count)


def wait_for_recent_texts(node: LabNode) -> None:
    for channel in CHANNELS:
        wait_for_condition(lambda: RECENT_TEXTS[-1] in read_texts_across_gaps(node, channel), f"{node.name} lacks the recent posts")
        wait_until_current(node, channel)


def read_new_follower_streams(lab: Lab, side_count: int, main_count: int) -> list[list[str]]:
    """Returns the streams of a follower whose only peer holds the main branch, and has been told that the side branch is pruned."""
    author, *holders = members = add_members(lab, "author", "second", "third", "fourth", channels=CHANNELS)
    returning, follower = add_members(lab, "returning", "follower", channels=CHANNELS)
    old_count = len(BASE_TEXTS) + side_count + main_count
    start_members(lab, *members)
    post_to_channels(author, BASE_TEXTS)
    stop_members(author)
    snapshot = author.copy_store()
    start_members(lab, author)
    post_to_channels(author, create_texts("side", side_count))
    stop_members(*members)
    if not IS_CONTROL:
        author.restore_store(snapshot)
    start_members(lab, author, returning)
    post_to_channels(author, create_texts("main", main_count), "stored")
    wait_for_counts([returning], old_count - (0 if IS_CONTROL else side_count))
    stop_members(returning)
    start_members(lab, *holders)
    wait_for_counts(members, old_count)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)

    advance_clocks(lab, 2)
    start_members(lab, *members)
    for channel in CHANNELS:
        set_retention(lab, members, 1, channel)
    for channel in CHANNELS:
        wait_for_floor(members, old_count, channel)
    post_to_channels(author, RECENT_TEXTS)
    start_members(lab, returning)
    wait_for_recent_texts(returning)
    stop_members(*members)
    start_members(lab, follower)
    wait_for_recent_texts(follower)
    time.sleep(OBSERVATION_S)
    return [read_texts_across_gaps(follower, channel) for channel in CHANNELS]


def run_scenario(lab: Lab) -> str:
    """--control omits the restore."""
    streams = read_new_follower_streams(lab, side_count=3, main_count=1)
    misordered = [texts for texts in streams if [text for text in texts if text != GAP_MARKER][-3:] != RECENT_TEXTS]
    summary = f"{len(misordered)} of {len(streams)} streams are out of order; example: {(misordered or streams)[0]}"
    require_promise(not misordered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""A follower with an unchanged `since` is the third holder for an author that was once restored from a backup; the excluded side
branch that it fetches for that appears in its stream, after the author's newer posts.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O1, O8, O26 (docs/retention.md: "no stream, page or preview has" hidden messages)
Got: a stream that ends with [last, side0, side1, side2, side3, side4].
Cause, by reading: The follower holds the whole main branch. In Feed, a new branch inherits the highest timestamp of its parent, so
  HiddenBranchCopier takes the hidden side branch as included by `since`.
"""

import sys

from audit_client import follow_channel, read_texts, wait_for_condition, wait_until_current
from cluster import map_concurrently
from kept_branch_follows_merge import CHANNELS, post_to_channels, wait_for_counts
from netlab import IS_CONTROL, Lab
from retention_support import (
    add_members, create_texts, post_texts, require_promise, run_script, start_members, start_offline, stop_members, take_since_ms,
)

SIDE_TEXTS, RECENT_TEXTS = create_texts("side"), create_texts("recent", 8)


def run_scenario(lab: Lab) -> str:
    """--control omits the restore."""
    author, *_ = members = add_members(lab, "author", "second", "third", "fourth", channels=CHANNELS)
    (witness,) = add_members(lab, "witness", channels=CHANNELS)
    (phone,) = add_members(lab, "phone", channels=(), device_class="phone")
    start_members(lab, *members)
    post_to_channels(author, ["base"])
    stop_members(*members)
    snapshot = author.copy_store()
    start_members(lab, author, witness)
    post_to_channels(author, SIDE_TEXTS, "stored")
    wait_for_counts([witness], 1 + len(SIDE_TEXTS))
    stop_members(author, witness)
    if not IS_CONTROL:
        author.restore_store(snapshot)
    start_members(lab, *members)
    post_to_channels(author, ["main"])
    start_members(lab, witness)
    wait_for_counts(members, len(SIDE_TEXTS) + 2)
    stop_members(witness)
    since_ms = take_since_ms()
    post_to_channels(author, RECENT_TEXTS)
    stop_members(members[-1])

    start_offline(phone)
    for channel in CHANNELS:
        follow_channel(phone, channel, since=since_ms)
    phone.set_online(True)
    for channel in CHANNELS:
        wait_for_condition(lambda: RECENT_TEXTS[-1] in read_texts(phone, channel), "the phone lacks the recent posts")
    map_concurrently(lambda channel: post_texts(author, ["last"], channel), CHANNELS)
    for channel in CHANNELS:
        wait_until_current(phone, channel)
    streams = [read_texts(phone, channel) for channel in CHANNELS]
    misordered = [texts for texts in streams if texts[-1] != "last"]
    summary = f"{len(misordered)} of {len(streams)} streams are out of order; example: {(misordered or streams)[0]}"
    require_promise(not misordered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

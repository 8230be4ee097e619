#!/usr/bin/env python3
"""A follower lowers `since` to 0 in a channel whose author was once restored from a backup; the appended history has the post that
merges the branches before the side branch.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O1, O8, O26
Got: a stream such as [base, main0, main1, main2, merge, side0, side1].
Cause, by reading: The holders offer the main branch first, and its floor covers the side branch, which gets none of its own.
  RangeVerifier.precedesMergedBranch defers a merging post only for a branch beside the floors, or for an offered floor.
"""

import sys

from audit_client import follow_channel, read_texts, wait_until_current
from kept_branch_follows_merge import CHANNELS, post_to_channels, wait_for_counts
from netlab import IS_CONTROL, Lab
from retention_support import (
    add_members, create_texts, require_delivery, require_promise, run_script, start_members, start_offline, stop_members,
    take_since_ms,
)

SIDE_TEXTS, MAIN_TEXTS = create_texts("side", 2), create_texts("main", 3)
OLD_TEXTS = ["base", *SIDE_TEXTS, *MAIN_TEXTS, "merge"]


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
    post_to_channels(author, MAIN_TEXTS)
    start_members(lab, witness)
    wait_for_counts(members, len(OLD_TEXTS) - 1)
    stop_members(witness)
    post_to_channels(author, ["merge"])
    since_ms = take_since_ms()

    start_offline(phone)
    for channel in CHANNELS:
        follow_channel(phone, channel, since=since_ms)
    phone.set_online(True)
    for channel in CHANNELS:
        wait_until_current(phone, channel)
    for channel in CHANNELS:
        follow_channel(phone, channel, since=0)
    for channel in CHANNELS:
        require_delivery(phone, OLD_TEXTS, "since is 0, and four holders are online", channel)
    streams = [read_texts(phone, channel) for channel in CHANNELS]
    misordered = [texts for texts in streams if texts[-1] != "merge"]
    summary = f"{len(misordered)} of {len(streams)} streams are out of order; example: {(misordered or streams)[0]}"
    require_promise(not misordered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

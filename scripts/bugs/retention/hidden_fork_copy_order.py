#!/usr/bin/env python3
"""A follower has fetched both branches of a restored author as hidden history, and then lowers `since`; its stream has the post
that merges the branches before posts of the side branch.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O1, O8, O26
Got: "merge" precedes posts of the side branch, within the history that one change of `since` appends.
Cause, by reading: HiddenBranchCopier.findPendingCopy orders the hidden branches by sequence number, and ignores dependencies. The
  author continues its shorter branch, so the merging post has a lower sequence number than the end of the side branch.
"""

import sys

from audit_client import follow_channel, post_text, read_texts, wait_for_count, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    add_members, create_texts, post_texts, require_delivery, require_promise, run_script, start_members, start_offline,
    stop_members, take_since_ms, wait_for_texts,
)

SIDE_TEXTS = create_texts("side")
OLD_TEXTS = ["base", *SIDE_TEXTS, "main", "merge"]
PADDING = " " * 40_000  # Each post of this size is fetched as a range of its own.


def run_scenario(lab: Lab) -> str:
    """--control keeps a third holder without `since` online, so that the phone fetches no hidden history."""
    author, *holders = members = add_members(lab, "author", "second", "third", "fourth")
    (witness,) = add_members(lab, "witness")
    (phone,) = add_members(lab, "phone", channels=(), device_class="phone")
    start_members(lab, *members)
    post_texts(author, ["base"])
    stop_members(author)
    snapshot = author.copy_store()
    start_members(lab, author)
    post_texts(author, [text + PADDING for text in SIDE_TEXTS])
    stop_members(*members)
    author.restore_store(snapshot)
    start_members(lab, author, witness)
    post_texts(author, ["main"], wait="stored")
    wait_for_texts([witness], ["base", "main"])
    start_members(lab, *holders)
    wait_for_count(author, CHANNEL, len(OLD_TEXTS) - 1)
    stop_members(witness)
    post_texts(author, ["merge"])
    since_ms = take_since_ms()
    if not IS_CONTROL:
        stop_members(holders[-1])

    start_offline(phone)
    follow_channel(phone, CHANNEL, since=since_ms)
    phone.set_online(True)
    wait_until_current(phone, CHANNEL)
    post_text(author, CHANNEL, "recent")
    wait_for_texts([phone], ["recent"])
    follow_channel(phone, CHANNEL, since=0)
    require_delivery(phone, OLD_TEXTS, "since is 0, and three holders are online")
    texts = read_texts(phone, CHANNEL)
    summary = f"the stream is {texts}; expected `merge` last"
    require_promise(texts[-1] == "merge", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

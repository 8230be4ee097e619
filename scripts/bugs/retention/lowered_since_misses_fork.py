#!/usr/bin/env python3
"""A follower lowers `since` to 0 in a channel whose author was once restored from a backup; the saved posts of the longer
branch never arrive, although all holders are online.

Kind: hang
Trigger: ordinary fault
Promise: B15, C1, C17, O8, O26
Got: after 65 s the stream is [recent, base, side0, side1], with syncState=behind and missingCount=0.
Cause: Each branch has its own excluded floor. FloorSelector.findEndBelow takes the side branch's floor or head for a part of
  the longer branch, so getStartSequence starts its fetch above the fork, where no range attaches to the log.
"""

import sys

from audit_client import follow_channel, wait_for_count, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode
from retention_support import (
    add_members, create_texts, post_texts, require_delivery, run_script, start_members, stop_members, take_since_ms,
    wait_for_texts,
)

SIDE_TEXTS, MAIN_TEXTS = create_texts("side", 2), create_texts("main", 3)
OLD_TEXTS = ["base", *SIDE_TEXTS, *MAIN_TEXTS, "merge"]


def create_forked_feed(lab: Lab, is_forked: bool) -> list[LabNode]:
    """Returns an author and three other online followers that hold OLD_TEXTS. With is_forked, SIDE_TEXTS are a side branch."""
    author, *holders = members = add_members(lab, "author", "second", "third", "fourth")
    (witness,) = add_members(lab, "witness")
    start_members(lab, *members)
    if not is_forked:
        post_texts(author, OLD_TEXTS)
        return members
    post_texts(author, ["base"])
    stop_members(author)
    snapshot = author.copy_store()
    start_members(lab, author)
    post_texts(author, SIDE_TEXTS)
    stop_members(*members)
    author.restore_store(snapshot)
    start_members(lab, author, witness)
    post_texts(author, MAIN_TEXTS, wait="stored")
    wait_for_texts([witness], ["base", *MAIN_TEXTS])
    start_members(lab, *holders)
    wait_for_count(author, CHANNEL, len(OLD_TEXTS) - 1)
    stop_members(witness)
    post_texts(author, ["merge"])
    return members


def add_since_follower(lab: Lab, author: LabNode) -> LabNode:
    """Returns a new phone whose `since` includes only the post "recent" of author."""
    since_ms = take_since_ms()
    post_texts(author, ["recent"])
    stop_members(author)  # The other holders offer the side branch first.
    (phone,) = add_members(lab, "phone", channels=(), device_class="phone")
    start_members(lab, phone)
    follow_channel(phone, CHANNEL, since=since_ms)
    wait_until_current(phone, CHANNEL)
    wait_for_texts([phone], ["recent"])
    start_members(lab, author)
    return phone


def run_scenario(lab: Lab) -> str:
    """--control omits the restore."""
    author, *_ = create_forked_feed(lab, not IS_CONTROL)
    phone = add_since_follower(lab, author)
    follow_channel(phone, CHANNEL, since=0)
    return require_delivery(phone, OLD_TEXTS, "since is 0, and four holders are online")


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

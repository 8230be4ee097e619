#!/usr/bin/env python3
"""A device that was once a replica follows the channel for the first time, with `since`; its stream has an author's oldest posts, omits the next ones without notice, and continues.

Kind: wrong answer
Trigger: plain use
Promise: B16, O1
Got: [first, recent] of [first, middle, recent], and `caughtUp`. The audit with --features, seed 940103, reports 20 such gaps.
Cause: The replica's messages have offsets, and so are delivered in spite of `since`. The first `since` counts as a raised one, which
  adds a floor above the known part of each feed. The application neither knew of the replica nor raised a `since`.
  c5910364 passes; see journal/bugs/retention/since-raised-ignored.md.
"""

import sys

from audit_client import follow_channel, read_texts_across_gaps, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import add_members, post_texts, require_promise, run_script, start_members, start_offline, stop_members, take_since_ms

TEXTS = ["first", "middle", "recent"]


def run_scenario(lab: Lab) -> str:
    """--control lets another member hold `first`, so that the reader is never a replica."""
    author, *_ = followers = add_members(lab, "author", "second", "third")
    (fourth,) = add_members(lab, "fourth")
    (reader,) = add_members(lab, "reader", channels=(), device_class="phone")
    first_holder = fourth if IS_CONTROL else reader
    start_members(lab, *followers, first_holder)
    post_texts(author, TEXTS[:1])
    stop_members(first_holder)
    start_members(lab, fourth)
    post_texts(author, TEXTS[1:2])
    since_ms = take_since_ms()
    post_texts(author, TEXTS[2:])

    start_offline(reader)
    follow_channel(reader, CHANNEL, since=since_ms)
    reader.set_online(True)
    wait_for_condition(lambda: TEXTS[-1] in read_texts_across_gaps(reader, CHANNEL), "the reader lacks `recent`")
    wait_until_current(reader, CHANNEL)
    texts = read_texts_across_gaps(reader, CHANNEL)
    summary = f"the stream has {texts} of {TEXTS}"
    require_promise(texts == TEXTS[-len(texts) :], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

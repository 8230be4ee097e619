#!/usr/bin/env python3
"""A device unfollows a channel, and later follows it again with `since`; its stream omits an author's post without notice.

Kind: wrong answer
Trigger: plain use
Promise: B16, O1 (docs/retention.md: "The value of a new follow does not" skip a backlog; held feeds "are completed")
Got: [first, recent] of [first, middle, recent], and `caughtUp`.
Cause, by reading: ProvisionalFloors.recordSinceOption takes the value of the new follow for a raise while the channel's session is
  still open. The key `raised-since` also outlasts the follow in which it was written.
"""

import sys

from audit_client import follow_channel, read_texts_across_gaps, wait_for_condition, wait_until_current
from netlab import IS_CONTROL, Lab
from retention_support import (
    add_members, post_texts, require_promise, run_script, start_members, start_offline, stop_members, take_since_ms,
    unfollow_channel, wait_for_texts,
)

CHANNELS = ("plain", "raised")
TEXTS = ["first", "middle", "recent"]


def run_scenario(lab: Lab) -> str:
    """--control restarts both readers before the second follow, and raises no `since` in the first."""
    author, *_ = members = add_members(lab, "author", "second", "third", "fourth", channels=CHANNELS)
    running, restarted = readers = add_members(lab, "running", "restarted", channels=CHANNELS, device_class="phone")
    start_members(lab, *members, *readers)
    if not IS_CONTROL:
        follow_channel(restarted, "raised", since=take_since_ms())
    for channel in CHANNELS:
        post_texts(author, TEXTS[:1], channel)
        wait_for_texts(readers, TEXTS[:1], channel)
    for reader in readers:
        reader.set_online(False)
        for channel in CHANNELS:
            unfollow_channel(reader, channel)
    for channel in CHANNELS:
        post_texts(author, TEXTS[1:2], channel)
    since_ms = take_since_ms()
    for channel in CHANNELS:
        post_texts(author, TEXTS[2:], channel)

    streams = {}
    for reader in readers:
        if IS_CONTROL or reader is not running:
            stop_members(reader)
            start_offline(reader)
        for channel in CHANNELS:
            follow_channel(reader, channel, since=since_ms)
        reader.set_online(True)
        for channel in CHANNELS:
            wait_for_condition(lambda: TEXTS[-1] in read_texts_across_gaps(reader, channel), f"{reader.name} lacks `recent`")
            wait_until_current(reader, channel)
            streams[f"{reader.name}/{channel}"] = read_texts_across_gaps(reader, channel)
        stop_members(reader)
    summary = f"the streams are {streams}; expected {TEXTS}"
    require_promise(all(texts == TEXTS[-len(texts) :] for texts in streams.values()), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

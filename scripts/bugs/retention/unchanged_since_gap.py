#!/usr/bin/env python3
"""A follower with an unchanged `since` gets an older post from a source that received it late, and then meets the other holders; its stream omits the author's next post without notice.

Kind: wrong answer
Trigger: plain use
Promise: B16, O1
Got: [first, recent] of [first, middle, recent], and `caughtUp`.
Cause: Each feed that ends before `since` is polled for a floor, as for a raised `since`, also if it was fetched under the present value.
"""

import sys

from audit_client import follow_channel, read_texts_across_gaps, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from retention_support import add_members, post_texts, require_promise, run_script, start_members, stop_members, take_since_ms, wait_for_texts

TEXTS = ["first", "middle", "recent"]


def run_scenario(lab: Lab) -> str:
    """--control stops the late source before the reader follows."""
    author, *_ = holders = add_members(lab, "author", "second", "third", "fourth")
    stale_holder, late_source = add_members(lab, "stale-holder", "late-source")
    (reader,) = add_members(lab, "reader", channels=(), device_class="phone")
    start_members(lab, *holders, stale_holder)
    post_texts(author, TEXTS[:1])
    wait_for_texts([stale_holder], TEXTS[:1])
    stop_members(stale_holder)
    post_texts(author, TEXTS[1:2])
    since_ms = take_since_ms()
    post_texts(author, TEXTS[2:])
    for holder in holders:
        holder.set_online(False)
    start_connected([stale_holder, late_source])
    wait_for_texts([late_source], TEXTS[:1])
    stop_members(stale_holder, *[late_source] * IS_CONTROL)

    reader.start_process()
    follow_channel(reader, CHANNEL, since=since_ms)
    wait_for_texts([reader], [] if IS_CONTROL else TEXTS[:1])
    reader.set_online(False)
    stop_members(*[late_source] * (not IS_CONTROL))
    for holder in holders:
        holder.set_online(True)
    reader.set_online(True)
    wait_for_condition(lambda: TEXTS[-1] in read_texts_across_gaps(reader, CHANNEL), "the reader lacks `recent`")
    wait_until_current(reader, CHANNEL)
    texts = read_texts_across_gaps(reader, CHANNEL)
    summary = f"the stream has {texts} of {TEXTS}"
    require_promise(texts == TEXTS[-len(texts) :], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

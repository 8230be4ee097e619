#!/usr/bin/env python3
"""A reader has the longer branch of a forked feed, and a header that names a saved post on the shorter one; it reports `caughtUp` without that post.

Kind: wrong answer
Trigger: ordinary fault
Promise: C8
Got: syncState=current in jobs with 2 of 3 saved messages, while the device stream holds the message that names the third.
Cause: DependencyReporter.Report.findTarget and DependencyEvidence.isMissing compare the dependency's sequence number with the
length of the feed, and ignore its tag.
Fix: test ChannelLog.findMessage for a dependency with a tag.
"""

import sys
import time

from audit_client import get_progress, post_text
from netlab import IS_CONTROL, Lab, start_all
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, read_stream_texts, require_not_caught_up, run_script, start_current, stop_nodes,
    wait_for_texts,
)


def run_forked_dependency_not_evidence(lab: Lab) -> str:
    """--control makes the new branch the longer one."""
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder, reader = add_phone(lab, "chat-holder", (CHAT,)), add_phone(lab, "reader", BOTH_CHANNELS)
    start_current([*laptops[:3], reader])
    for index in range(2):
        post_text(author, JOBS, f"old{index}")
    stop_nodes([*laptops[:3], reader])
    for node in laptops[:3]:
        node.erase_store()  # The other two stand for members that have missed the old posts.

    start_current([*laptops, chat_holder])
    new_count = 3 if IS_CONTROL else 1
    for index in range(new_count):
        post_text(author, JOBS, f"new{index}")
    post_text(author, CHAT, "chat")
    wait_for_texts(chat_holder, ["chat"], CHAT)
    stop_nodes(laptops)

    start_all([reader])
    wait_for_texts(reader, ["chat"], CHAT)
    time.sleep(25)  # Exceeds both delays after which a dependency becomes evidence.
    read_stream_texts(reader)
    return require_not_caught_up(reader, JOBS, 2 + new_count, 5, f"chat has heldCount={get_progress(reader, CHAT)['heldCount']}")


if __name__ == "__main__":
    sys.exit(run_script(run_forked_dependency_not_evidence))

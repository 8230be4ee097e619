#!/usr/bin/env python3
"""Under a retention period that has pruned nothing, a reader reports `caughtUp` without a saved post on the shorter branch that a stored header names.

Kind: wrong answer
Trigger: ordinary fault
Promise: C8, O26
Got: syncState=current in jobs with 2 of 3 saved messages, while the device stream holds the message that names the third.
Cause: Channel.lacksMessage ignores the tag in every channel with a retention policy, even if the dependency is seconds old.
Fix: ignore the tag only if the dependency may be below a floor.
"""

import sys
import time

from audit_client import get_progress, post_text
from netlab import IS_CONTROL, Lab, start_all
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, read_stream_texts, require_not_caught_up, run_script, set_retention, start_current,
    stop_nodes, wait_for_texts,
)


def run_retained_fork_dependency_not_evidence(lab: Lab) -> str:
    """--control sets no retention period."""
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder, reader = add_phone(lab, "chat-holder", (CHAT,)), add_phone(lab, "reader", BOTH_CHANNELS)
    start_current([*laptops[:3], reader])
    if not IS_CONTROL:
        set_retention(lab, reader, JOBS, 365)
    for index in range(2):
        post_text(author, JOBS, f"old{index}")
    stop_nodes([*laptops[:3], reader])
    for node in laptops[:3]:
        node.erase_store()  # The other two stand for members that have missed the old posts.

    start_current([*laptops, chat_holder])
    post_text(author, JOBS, "new")
    post_text(author, CHAT, "chat")
    wait_for_texts(chat_holder, ["chat"], CHAT)
    stop_nodes(laptops)

    start_all([reader])
    wait_for_texts(reader, ["chat"], CHAT)
    time.sleep(25)  # Exceeds both delays after which a dependency becomes evidence.
    read_stream_texts(reader)
    return require_not_caught_up(reader, JOBS, 3, 5, f"chat has heldCount={get_progress(reader, CHAT)['heldCount']}")


if __name__ == "__main__":
    sys.exit(run_script(run_retained_fork_dependency_not_evidence))

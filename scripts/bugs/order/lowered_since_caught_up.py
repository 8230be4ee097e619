#!/usr/bin/env python3
"""A reader lowers `since` to 0, holds a message for a saved post that is now included, and reports `caughtUp` without that post.

Kind: wrong answer
Trigger: ordinary fault
Promise: C8, O26
Got: syncState=current in jobs with 0 of 1 saved messages, while chat has heldCount=1 for that message. The control run first follows
    jobs at that moment, also with since=0, and stays behind.
Cause: DependencyEvidence.addDependency discards a dependency that `since` excludes, and runMaintenance erases one that a raised `since`
    excludes. DependencyReporter scans the other logs only in onFollowed, and not when MessagingService.setSince lowers the value.
Fix: Scan again when `since` is lowered.
"""

import sys
import time

from audit_client import follow_channel, get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, follow_offline, read_stream_texts, require_not_caught_up, run_script,
    start_current, stop_nodes, take_since_ms, wait_for_texts,
)


def run_lowered_since_caught_up(lab: Lab) -> str:
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder = add_phone(lab, "chat-holder", (CHAT,))
    reader = add_phone(lab, "reader")
    start_current([*laptops, chat_holder])
    post_text(author, JOBS, "job")
    post_text(author, CHAT, "chat")
    wait_for_texts(chat_holder, ["chat"], CHAT)
    since_ms = take_since_ms()
    stop_nodes(laptops)

    follow_offline(reader, {CHAT: {}} if IS_CONTROL else {JOBS: {"since": since_ms}, CHAT: {}})
    wait_for_texts(reader, ["chat"], CHAT)
    time.sleep(4)
    follow_channel(reader, JOBS, since=0)
    time.sleep(20)  # Exceeds both delays after which a dependency becomes evidence.
    read_stream_texts(reader)
    held_count = get_progress(reader, CHAT)["heldCount"]
    return require_not_caught_up(reader, JOBS, 1, 10, f"chat has heldCount={held_count}, for that message")


if __name__ == "__main__":
    sys.exit(run_script(run_lowered_since_caught_up))

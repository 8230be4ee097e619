#!/usr/bin/env python3
"""A reader with `since` in one channel holds a message for a saved post of another channel, and reports `caughtUp` for that other channel.

Kind: wrong answer
Trigger: ordinary fault
Promise: C8
Got: syncState=current in jobs with 0 of 1 saved messages, while chat has heldCount=1 for that message. The control run omits `since`,
    and stays behind.
Cause: ChannelSession.reportDependencies reads only a header's direct dependencies. The floor hides the header that names the post
    directly, and the first message above it names the post as an inherited dependency, which only StoreStreams uses.
Fix: Also report the inherited dependencies of a range that starts above a floor. The header has to mark which of them are saved.
"""

import sys
import time

from audit_client import get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, follow_offline, read_stream_texts, require_not_caught_up, run_script,
    start_current, stop_nodes, take_since_ms, wait_for_texts,
)


def run_inherited_dependency_caught_up(lab: Lab) -> str:
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder = add_phone(lab, "chat-holder", (CHAT,))
    reader = add_phone(lab, "reader")
    start_current([*laptops, chat_holder])
    post_text(author, JOBS, "job")
    post_text(author, CHAT, "excluded")
    since_ms = take_since_ms()
    post_text(author, CHAT, "recent")
    wait_for_texts(chat_holder, ["recent"], CHAT)
    stop_nodes(laptops)

    follow_offline(reader, {JOBS: {}, CHAT: {} if IS_CONTROL else {"since": since_ms}})
    wait_for_texts(reader, ["recent"], CHAT)
    read_stream_texts(reader)
    time.sleep(20)  # Exceeds both delays after which a dependency becomes evidence.
    held_count = get_progress(reader, CHAT)["heldCount"]
    return require_not_caught_up(reader, JOBS, 1, 15, f"chat has heldCount={held_count}, for that message")


if __name__ == "__main__":
    sys.exit(run_script(run_inherited_dependency_caught_up))

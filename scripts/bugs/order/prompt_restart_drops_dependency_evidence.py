#!/usr/bin/env python3
"""A reader is stopped right after it gets a header that names a missing saved post, and then reports `caughtUp` without that post indefinitely.

Kind: wrong answer
Trigger: ordinary fault
Promise: C8
Got: syncState=current in jobs with 0 of 1 saved messages, 25 s after the restart, while chat has heldCount=1 for that message.
The script passes by chance if a tick falls between the delivery and the stop.
Cause: while the named channel has a peer, DependencyEvidence.putCandidate leaves the write to the next tick, and a shutdown does not
write it. The header is durable, and is never read again. restart_drops_dependency_evidence waits 5 s before its stop.
Fix: write a candidate from a fetched range before that range is synced, or scan the other logs after each start.
"""

import sys
import time

from audit_client import get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, poll_condition, read_stream_texts, require_not_caught_up,
    require_setup, run_script, start_current, stop_nodes, wait_for_texts,
)


def run_prompt_restart_drops_dependency_evidence(lab: Lab) -> str:
    """--control stops the reader 3 s after the delivery."""
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder = add_phone(lab, "chat-holder", (CHAT,))
    reader, neighbor = add_phone(lab, "reader", BOTH_CHANNELS), add_phone(lab, "neighbor", (JOBS,))
    start_current([*laptops, chat_holder])
    post_text(author, JOBS, "job")
    post_text(author, CHAT, "chat")
    wait_for_texts(chat_holder, ["chat"], CHAT)
    stop_nodes(laptops)
    chat_holder.set_online(False)

    start_current([reader, neighbor])
    chat_holder.set_online(True)
    require_setup(poll_condition(lambda: read_stream_texts(reader, CHAT), 60, 0.005), "the reader lacks the chat message")
    time.sleep(3 if IS_CONTROL else 0)
    reader.stop_process()
    reader.start_process()
    read_stream_texts(reader)
    time.sleep(25)  # Exceeds both delays after which a dependency becomes evidence.
    return require_not_caught_up(reader, JOBS, 1, 5, f"chat has heldCount={get_progress(reader, CHAT)['heldCount']}")


if __name__ == "__main__":
    sys.exit(run_script(run_prompt_restart_drops_dependency_evidence))

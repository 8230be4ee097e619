#!/usr/bin/env python3
"""A reader restarts within 15 s of a header that names a missing saved post, and then reports `caughtUp` without that post indefinitely.

Kind: wrong answer
Trigger: ordinary fault
Promise: C8
Got: syncState=current in jobs with 0 of 1 saved messages, 25 s after the restart, while chat has heldCount=1 for that message. The
    control run restarts after 20 s, and stays behind.
Cause: DependencyEvidence keeps a dependency only in memory, as a candidate, for 15 s if the naming channel was current and for 1 s
    otherwise. The header is durable by then and is never appended again, and DependencyReporter has stored the channel as scanned.
Fix: Store the candidates too, or scan the other logs after each start.
"""

import sys
import time

from audit_client import get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, read_stream_texts, require_not_caught_up, run_script, start_current, stop_nodes,
    wait_for_texts,
)


def run_restart_drops_dependency_evidence(lab: Lab) -> str:
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder = add_phone(lab, "chat-holder", (CHAT,))
    reader, neighbor = (add_phone(lab, name, BOTH_CHANNELS) for name in ("reader", "neighbor"))
    start_current([*laptops, chat_holder])
    post_text(author, JOBS, "job")
    post_text(author, CHAT, "chat")
    wait_for_texts(chat_holder, ["chat"], CHAT)
    stop_nodes([*laptops, chat_holder])

    start_current([reader, neighbor])
    chat_holder.start_process()
    wait_for_texts(reader, ["chat"], CHAT)
    time.sleep(20 if IS_CONTROL else 5)
    reader.stop_process()
    reader.start_process()
    read_stream_texts(reader)
    time.sleep(25)  # Exceeds both delays after which a dependency becomes evidence.
    held_count = get_progress(reader, CHAT)["heldCount"]
    context = f"chat has heldCount={held_count}, and the neighbor without a restart has syncState={get_progress(neighbor, JOBS)['syncState']}"
    return require_not_caught_up(reader, JOBS, 1, 10, context)


if __name__ == "__main__":
    sys.exit(run_script(run_restart_drops_dependency_evidence))

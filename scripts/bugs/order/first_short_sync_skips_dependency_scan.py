#!/usr/bin/env python3
"""A new phone syncs one channel and then follows another; it is `caughtUp` there, although a stored header names a saved post that it lacks.

Kind: wrong answer
Trigger: plain use
Promise: C8, C7 and G11
Got: The second sync returns caughtUp=true, and the status is `current` with 0 of 1 saved messages. The control stays `behind`.
Cause: DependencyReporter.onFollowed takes a channel as scanned until isScanRequired is set, which only a tick does. A sync of under 0.5 s has no tick.
Fix: Set and store isScanRequired at the first append.
"""

import json
import sys
import time

from audit_client import follow_channel, get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, read_stream_texts, require_not_caught_up, require_setup, run_script, start_current, stop_nodes,
    wait_for_texts,
)


def run_first_short_sync_skips_dependency_scan(lab: Lab) -> str:
    """--control stays online for 3 s after the first sync."""
    holders = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder = add_phone(lab, "chat-holder", (CHAT,))
    start_current(lab.nodes)
    post_text(holders[0], JOBS, "job")
    post_text(holders[0], CHAT, "chat")
    wait_for_texts(chat_holder, ["chat"], CHAT)
    phone = lab.add_private_node("phone", channels=(CHAT,))
    phone.start_process(offline=True)
    start_time = time.monotonic()
    reply = json.loads(phone.call_api("POST", "/v1/sync").body)
    print(f"the first sync took {time.monotonic() - start_time:.2f} s")
    time.sleep(3 if IS_CONTROL else 0)
    phone.set_online(False)
    require_setup(reply["caughtUp"] and read_stream_texts(phone, CHAT) == ["chat"], f"the first sync returned {reply}")
    stop_nodes(holders)

    follow_channel(phone, JOBS)
    reply = json.loads(phone.call_api("POST", "/v1/sync").body)
    held_count = get_progress(phone, CHAT)["heldCount"]
    return require_not_caught_up(phone, JOBS, 1, 20, f"the second sync returned {reply}, and heldCount={held_count} in {CHAT}")


if __name__ == "__main__":
    sys.exit(run_script(run_first_short_sync_skips_dependency_scan))

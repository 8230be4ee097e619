#!/usr/bin/env python3
"""An application starts its node for 5 s at a time; after one private post, no post in an open channel is ever published or saved.

Kind: hang
Trigger: plain use
Promise: S4, S10
Got: The open post is `stored`, and on no other device, after 12 connections to three members. Without PrivateDraftBarrier the first one saves it.
Cause: PrivateDraftBarrier waits for a roster check, which needs 8 s online, or for 40 s online in one process. A restart resets both.
Fix: Store the barrier's online time, or end the wait for a draft that an earlier process has already delayed.
"""

import json
import sys

from access_support import add_devices, get_post_state, poll_condition, require_promise, run_bug, send_post, wait_until_confirmed
from audit_client import create_private_channel, follow_channel, post_text, read_texts, wait_for_condition
from netlab import IS_CONTROL, Lab, start_connected

CONNECTION_S = 5
CONNECTION_COUNT = 12


def run_scenario(lab: Lab) -> str:
    _, reader, author, _ = add_devices(lab, "contact", "reader", "author", "holder")
    start_connected(lab.nodes)
    channel = create_private_channel(reader, "hr", [author])
    wait_until_confirmed(reader, channel, [author])
    for node in (reader, author):
        follow_channel(node, "open")
    post_text(author, channel, "private1")
    post_text(author, "open", "open2")
    author.set_online(False)
    if not IS_CONTROL:
        send_post(author, channel, "private3", wait="stored")
    open_id = json.loads(send_post(author, "open", "open4", wait="stored").body)["id"]
    for connection_count in range(1, CONNECTION_COUNT + 1):
        author.stop_process()
        author.start_process()
        wait_for_condition(lambda: author.get_status()["links"], "the author has no link")
        is_saved = poll_condition(lambda: get_post_state(author, "open", open_id) == "saved", CONNECTION_S)
        if is_saved:
            break
    summary = f"{is_saved=} after {connection_count} connections of {CONNECTION_S} s; the reader has {read_texts(reader, 'open')}"
    require_promise(is_saved, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_scenario))

#!/usr/bin/env python3
"""A device connects for 5 s; its saved open post stays out of a reader's device stream until the device returns.

Kind: promise
Trigger: plain use
Promise: C1, O2
Got: The device posts offline in a private channel and then in an open one. After 5 s online the open post is `saved`, and the
    private one is still a draft. A caught-up member of both lacks the open post in its device stream for the whole absence
    of 100 s. With 12 s online, and on c5910364, both arrive at once.
Cause: RosterCheck delays only the private draft. The open post, which depends on it, is published and reported as saved, so
    an application that disconnects at `saved` leaves the readers waiting.
Fix: PrivateDraftBarrier delays the open post too. If it is still `stored`, the device connects again, and disconnects at `saved`.
"""

import json
import sys
import time

from access_support import add_devices, get_post_state, poll_condition, require_promise, run_bug, send_post, wait_until_confirmed
from audit_client import create_private_channel, follow_channel, post_text, read_texts, wait_for_condition
from netlab import IS_CONTROL, Lab, start_connected

SAVE_TIMEOUT_S = 12
CONNECTION_S = SAVE_TIMEOUT_S if IS_CONTROL else 5
ABSENCE_S = 100


def run_short_connection(lab: Lab) -> str:
    _, reader, author, _ = add_devices(lab, "contact", "reader", "author", "holder")
    start_connected(lab.nodes)
    channel = create_private_channel(reader, "hr", [author])
    wait_until_confirmed(reader, channel, [author])
    for node in (reader, author):
        follow_channel(node, "open")
    post_text(author, channel, "private1")
    post_text(author, "open", "open2")
    author.set_online(False)
    send_post(author, channel, "private3", wait="stored")
    open_id = json.loads(send_post(author, "open", "open4", wait="stored").body)["id"]
    author.set_online(True)
    time.sleep(CONNECTION_S)
    state = get_post_state(author, "open", open_id)
    author.set_online(False)
    if state != "saved" and not IS_CONTROL:
        author.set_online(True)
        is_saved = poll_condition(lambda: get_post_state(author, "open", open_id) == "saved", SAVE_TIMEOUT_S)
        author.set_online(False)
        require_promise(is_saved, f"open4 is not saved after a second connection of {SAVE_TIMEOUT_S} s")
        state = "saved in a second connection"
    start_time = time.monotonic()
    is_delivered = poll_condition(lambda: "open4" in read_texts(reader), ABSENCE_S)
    duration_s = time.monotonic() - start_time
    author.set_online(True)
    wait_for_condition(lambda: len(read_texts(reader)) == 4, "the reader lacks a post")
    texts = read_texts(reader)
    summary = f"open4 is {state}; delivered during the author's absence: {is_delivered}, after {duration_s:.0f} s; the device stream has {texts}"
    require_promise(texts == ["private1", "open2", "private3", "open4"] and is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_short_connection))

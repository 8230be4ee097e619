#!/usr/bin/env python3
"""An application reuses an idempotency key with another payload while reads of the author's segment fail; the post is accepted instead of refused, and every follower delivers both payloads.

Kind: wrong answer
Trigger: ordinary fault
Promise: O19, O20
Got: the second post got 202, and a follower had both payloads, although the author had lost no store. Found under
load (run_load.py, seed 9011, --faults read_error,read_error,open_error,damage,power_loss,sync_error).
Cause: ChannelLog.readPost returns null when the record cannot be read, so PostTracker.findPost reports no post, and
resolvePostId skips that candidate as if it had another key. It takes the last post of the feed: findOwnPost throws for others.
Fix: Fail the post with a StoreException, or with 503 `damaged`, while a candidate of findOwnPostIds is unreadable or lost.
"""

import sys
import time

from audit_client import get_channel_path, post_text, read_texts, wait_for_condition
from fault_support import DiskFaults
from netlab import CHANNEL, IS_CONTROL, Lab, add_base_nodes, start_connected
from record_support import require_promise, run_reduced_case

KEY = "order-17"


def run_read_error_accepts_key_conflict(lab: Lab) -> str:
    """--control omits the read errors."""
    reader, author, *_ = add_base_nodes(lab)
    faults = DiskFaults(lab, author)
    start_connected(lab.nodes)
    post_text(author, CHANNEL, "first", key=KEY)
    if not IS_CONTROL:
        faults.set_faults(["read"], [f"{author.store_directory}/channel-*/*.segment"])
    headers = {**author.get_authorization_header(), "Idempotency-Key": KEY}
    response = author.send_request("POST", f"{get_channel_path(CHANNEL)}/messages?wait=stored", b"second", headers)
    faults.clear_faults()
    time.sleep(3)
    post_text(author, CHANNEL, "last")
    wait_for_condition(lambda: "last" in read_texts(reader, CHANNEL), "the reader lacks the last post")
    texts = read_texts(reader, CHANNEL)
    summary = f"the second payload of key {KEY} got {response.status}, and the reader has {texts}"
    require_promise(response.status >= 400 and "second" not in texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_read_error_accepts_key_conflict))

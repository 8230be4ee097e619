#!/usr/bin/env python3
"""An author that has lost its store first links to a member without `jobs`. When the holder of `jobs` comes online, the
author fetches its own feed and is `behind`; a post in `chat` is signed at once, and precedes those saved messages.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O2
Got: The post precedes 96 to 116 of the author's 200 earlier saved posts.
Cause: FeedWriter.isRecoveryComplete is never reset, and Publisher.isRecoveringOtherFeed then drops the writer from
unrecoveredWriters. A channel without a carrier counts as recovered, so later offers and evidence of own messages delay
only that channel's posts.
Fix: Ask every writer whether own messages are offered or evidenced, not only until its first comparison.
"""

import sys

from audit_client import get_progress, post_text, wait_for_condition
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, limit_downlink, poll_for_texts, post_backlog, read_stream_texts,
    require_promise, run_script, start_current, stop_nodes, wait_for_texts,
)

MESSAGE_COUNT = 200


def run_late_holder_device_order(lab: Lab) -> str:
    author, holder, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    neighbor = add_phone(lab, "neighbor", (CHAT,))
    start_current(laptops)
    post_backlog(author, JOBS, MESSAGE_COUNT, 20_000)
    stop_nodes(laptops)

    author.erase_store()
    limit_downlink(lab, author, 1)
    if not IS_CONTROL:
        start_current([author, neighbor])
    start_current([holder, neighbor] if IS_CONTROL else [holder])
    if IS_CONTROL:
        author.start_process()
    wait_for_condition(lambda: get_progress(author, JOBS)["syncState"] == "behind", "the author is not behind")
    post_text(author, CHAT, "new", wait="stored")
    poll_for_texts(author, ["new"], 5, CHAT)
    limit_downlink(lab, author, 1000)
    for node in (author, holder):
        wait_for_texts(node, ["new", f"{author.name}-{MESSAGE_COUNT - 1}"])

    counts = {node.name: MESSAGE_COUNT - read_stream_texts(node).index("new") for node in (author, holder)}
    summary = f"of {MESSAGE_COUNT} earlier saved posts, the new post precedes {counts} in the device streams"
    require_promise(not any(counts.values()), f"order: {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_late_holder_device_order))

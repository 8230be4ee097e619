#!/usr/bin/env python3
"""An author that has lost its store is `behind` on signed evidence of its own saved messages in one channel when their
holder crashes; it signs a post in another channel at once, and device streams have that post before those messages.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O2
Got: The post precedes 175 to 187 of the author's 200 earlier saved posts.
Cause: FeedWriter.sequencePosts waits for evidence of own messages only in the post's channel. For the other channels
Publisher.isRecoveringOtherFeed asks ForkGuard.isRecovering, which knows only unsigned offers, so the post names the end
of the recovered prefix although BacklogEvidence has the verified head of that feed.
Fix: Let a post depend on the evidenced head, or wait for it, in every channel.
"""

import sys
import time

from audit_client import get_progress, post_text, wait_for_condition
from netlab import IS_CONTROL, Lab, start_all
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, limit_downlink, poll_for_texts, post_backlog, read_stream_texts,
    require_promise, run_script, start_current, stop_nodes, wait_for_texts,
)

MESSAGE_COUNT = 200


def run_other_channel_ignores_own_evidence(lab: Lab) -> str:
    author, holder, *others = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    neighbor = add_phone(lab, "neighbor", (CHAT,))
    start_current(laptops)
    post_backlog(author, JOBS, MESSAGE_COUNT, 20_000)
    stop_nodes([author, *others])

    author.erase_store()
    limit_downlink(lab, author, 1)
    start_all([author, neighbor])
    wait_for_condition(lambda: get_progress(author, JOBS)["syncState"] == "behind", "the author is not behind")
    time.sleep(3)
    if not IS_CONTROL:
        holder.kill_process()
    limit_downlink(lab, author, 1000)
    post_text(author, CHAT, "new", wait="stored")
    poll_for_texts(neighbor, ["new"], 60, CHAT)
    sync_state = get_progress(author, JOBS)["syncState"]
    poll_for_texts(author, ["new"], 2)
    if not IS_CONTROL:
        holder.start_process()
    wait_for_texts(holder, ["new", f"{author.name}-{MESSAGE_COUNT - 1}"])
    wait_for_texts(author, ["new", f"{author.name}-{MESSAGE_COUNT - 1}"])

    counts = {node.name: MESSAGE_COUNT - read_stream_texts(node).index("new") for node in (author, holder)}
    summary = f"of {MESSAGE_COUNT} earlier saved posts, the new post precedes {counts} in the device streams"
    require_promise(not any(counts.values()), f"order: {summary}; {JOBS} had syncState={sync_state} when it was signed")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_other_channel_ignores_own_evidence))

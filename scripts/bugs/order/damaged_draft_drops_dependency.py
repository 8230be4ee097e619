#!/usr/bin/env python3
"""A damaged outbox block loses an unsigned post; the next post of its channel overtakes an earlier saved post of another channel.

Kind: wrong answer
Trigger: rare fault
Promise: S23, O2, B16
Got: the device stream is [second, job], although `job` was saved before `second` was posted.
Cause: only the first post after `job` depends on it. FeedWriter signs the reloaded drafts with the dependencies that the outbox has,
and nothing tells it that the replay has skipped a block.
Fix: after a skipped block, let each channel's reloaded drafts follow the older heads of the other channels, as Publisher.precedesDraft decides.
"""

import sys

from audit_client import post_text
from netlab import IS_CONTROL, Lab, start_all
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, poll_for_texts, require_order, require_setup, run_script, start_current, stop_nodes,
    wait_for_texts, wait_until_saved,
)


def run_damaged_draft_drops_dependency(lab: Lab) -> str:
    """--control leaves the outbox intact."""
    author, jobs_holder, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder, reader = add_phone(lab, "chat-holder", (CHAT,)), add_phone(lab, "reader", BOTH_CHANNELS)
    start_current([*laptops, chat_holder])
    post_text(author, JOBS, "job")
    author.set_online(False)
    post_text(author, CHAT, "first-draft", wait="stored")
    second_id = post_text(author, CHAT, "second", wait="stored")
    author.stop_process()
    outbox_path = author.store_directory / "outbox"
    content = outbox_path.read_bytes()
    require_setup(content.count(b"first-draft") == 1, "the outbox lacks the first draft")
    if not IS_CONTROL:
        outbox_path.write_bytes(content.replace(b"first-draft", b"First-draft"))
    author.start_process()
    wait_until_saved(author, CHAT, second_id)
    wait_for_texts(chat_holder, ["second"], CHAT)
    stop_nodes(laptops)

    reader.start_process()
    wait_for_texts(reader, ["second"], CHAT)
    poll_for_texts(reader, ["second"], 3)
    start_all([jobs_holder])
    wait_for_texts(reader, ["job", "second"])
    return f"the device stream is {require_order(reader, ['job', 'second'])}"


if __name__ == "__main__":
    sys.exit(run_script(run_damaged_draft_drops_dependency))

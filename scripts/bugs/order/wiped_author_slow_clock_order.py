#!/usr/bin/env python3
"""An author loses its store, starts with a clock that is an hour behind, posts offline and restarts; readers get that
post before the author's earlier saved post in another channel.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O2, O25, O26
Got: A new reader's device stream is [new, old].
Cause: FeedWriter.followHeads takes every draft that was in the outbox at the start for a draft of a restored backup, and
lets it follow a recovered message only if its wall-clock timestamp is later. This store was created after the loss, so
all of its drafts are later than every recovered message.
Fix: Record in the outbox that a draft was accepted before the store's first comparison, and use no timestamp for it.
"""

import sys

from audit_client import post_text, set_clock_offset
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, add_laptops, add_phone, block_network, require_order, run_script, start_current, wait_for_texts,
    wait_until_saved,
)


def run_wiped_author_slow_clock_order(lab: Lab) -> str:
    laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    reader = add_phone(lab, "reader", BOTH_CHANNELS)
    start_current(laptops)
    # The merge starts with the channel that has the lower id, so two authors cover both assignments.
    assignments = list(zip(laptops, (BOTH_CHANNELS, BOTH_CHANNELS[::-1])))
    for author, (old_channel, _) in assignments:
        post_text(author, old_channel, f"{author.name}-old")
    for author, (_, new_channel) in assignments:
        author.kill_process()
        author.erase_store()
        set_clock_offset(author, 0 if IS_CONTROL else -3_600)
        block_network(author)
        author.start_process()
        message_id = post_text(author, new_channel, f"{author.name}-new", wait="stored")
        author.stop_process()
        author.host.clear_filters()
        set_clock_offset(author, 0)
        author.start_process()
        wait_until_saved(author, new_channel, message_id)
    start_current([reader])
    results = []
    for author, _ in assignments:
        posted_texts = [f"{author.name}-old", f"{author.name}-new"]
        wait_for_texts(reader, posted_texts)
        results += require_order(reader, posted_texts)
    return f"the device stream has each author's order: {results}"


if __name__ == "__main__":
    sys.exit(run_script(run_wiped_author_slow_clock_order))

#!/usr/bin/env python3
"""An author that has lost its store posts, and then retries a saved post of another channel before it connects; readers get the new post first.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O2, O21
Got: A new reader's device stream is [new, old], although old was saved before new was posted, and all holders were online when new
    was signed. The control run omits the retry.
Cause: RecoveredHeads.addRange skips each recovered message whose id is in the outbox, as if this disk had posted it. The retry puts that
    id there, so the earlier draft gets no dependency on the recovered original, and the fix of wiped_author_device_order does not apply.
Fix: Skip a recovered message only if the outbox has the same post by its tag, which includes the timestamp. A retry has another tag.
"""

import sys

from audit_client import post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, add_laptops, add_phone, block_network, require_order, run_script, start_current, wait_for_texts, wait_until_saved,
)


def run_early_retry_hides_recovered_head(lab: Lab) -> str:
    laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    reader = add_phone(lab, "reader", BOTH_CHANNELS)
    start_current(laptops)
    # The merge starts with the channel that has the lower id, so two authors cover both assignments.
    assignments = list(zip(laptops, (BOTH_CHANNELS, BOTH_CHANNELS[::-1])))
    for author, (old_channel, _) in assignments:
        post_text(author, old_channel, f"{author.name}-old", key="old")
    for author, (old_channel, new_channel) in assignments:
        author.kill_process()
        author.erase_store()
        block_network(author)
        author.start_process()
        message_id = post_text(author, new_channel, f"{author.name}-new", wait="stored")
        if not IS_CONTROL:
            post_text(author, old_channel, f"{author.name}-old", key="old", wait="stored")
        author.host.clear_filters()
        wait_until_saved(author, new_channel, message_id)
    start_current([reader])
    results = []
    for author, _ in assignments:
        posted_texts = [f"{author.name}-old", f"{author.name}-new"]
        wait_for_texts(reader, posted_texts)
        results += require_order(reader, posted_texts)
    return f"the device stream has each author's order: {results}"


if __name__ == "__main__":
    sys.exit(run_script(run_early_retry_hides_recovered_head))

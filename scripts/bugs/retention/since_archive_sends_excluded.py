#!/usr/bin/env python3
"""The only online holder has unfollowed the channel soon after its last messages; a new follower with `since` gets the older messages from it too.

Kind: promise
Trigger: plain use
Promise: C16
Got: The reader has all 10 messages, of which 5 precede its `since`. If a pruning run follows the older ones (the control), it has the newer 5.
Cause: An unfollow discards the holding times since the last pruning run, so the archive cannot show that a message is old.
Fix: Write the holding times when a channel closes.
"""

import sys
import time

from audit_client import add_laptop, follow_channel, get_time_ms, post_text, read_texts, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, start_all, start_connected, wait_until_connected
from retention_support import create_texts, require_promise, run_script, unfollow_channel

PRUNER_DELAY_S = 25


def run_since_archive_sends_excluded(lab) -> str:
    contact = lab.add_contact("contact", channels=("other",))
    author, archive, *others = [add_laptop(lab, f"holder{index}", (CHANNEL,)) for index in range(4)]
    start_connected(lab.nodes)
    older_texts, newer_texts = create_texts("older"), create_texts("newer")
    for text in older_texts:
        post_text(author, CHANNEL, text)
    time.sleep(PRUNER_DELAY_S if IS_CONTROL else 3)
    since_ms = get_time_ms()
    for text in newer_texts:
        post_text(author, CHANNEL, text)
    wait_for_condition(lambda: read_texts(archive, CHANNEL) == older_texts + newer_texts, "the holder lacks a message")
    unfollow_channel(archive)
    time.sleep(PRUNER_DELAY_S)
    for node in (contact, author, *others):
        node.kill_process()
    contact.erase_store()
    reader = lab.add_private_node("reader", channels=())
    start_all([contact, reader])
    wait_until_connected([contact, archive, reader])

    follow_channel(reader, CHANNEL, since=since_ms)
    wait_for_condition(lambda: newer_texts[-1] in read_texts(reader, CHANNEL), "the reader lacks the newer messages")
    wait_until_current(reader, CHANNEL)
    texts = read_texts(reader, CHANNEL)
    summary = f"the reader has {len(texts)} messages, of which {len(set(texts) & set(older_texts))} precede its `since`"
    require_promise(texts == newer_texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_since_archive_sends_excluded))

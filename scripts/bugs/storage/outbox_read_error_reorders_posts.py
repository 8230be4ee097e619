#!/usr/bin/env python3
"""One sector of `outbox` is unreadable during one start; its stored posts are published after the author's later ones.

Kind: wrong answer
Trigger: rare fault
Promise: B16, O1, O3
Got: A follower on an intact disk had the posts in the order 1, 2, 3, 9, 10, 11, 12, 4, 5, 6, 7, 8.
Cause: UnreadableDeviceFiles replaces the sector with zeros, and FeedWriter signs the drafts on both sides of it as consecutive messages.
At the next start DiskOutbox.restoreOriginals adds the other drafts, which get higher sequence numbers than their successors.
Fix: Sign no draft that may follow an unreadable one until the original is restored or the operator has deleted it.
"""

import os
import sys

from audit_client import post_text
from bad_sector_support import SECTOR_BYTES, add_bad_sector
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from storage_support import create_texts, poll_until, read_stream, require_promise, run_script, try_start


def run_scenario(lab: Lab) -> str:
    author, reader, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    author.set_online(False)
    texts = create_texts("report", 12)
    for text in texts:
        post_text(author, CHANNEL, f"{text} {os.urandom(500).hex()}", wait="stored")
    author.stop_process()
    if not IS_CONTROL:
        add_bad_sector(lab, author, author.store_directory / "outbox", SECTOR_BYTES)
    if try_start(author):
        poll_until(lambda: texts[-1] in read_stream(reader).texts, 20)
        author.stop_process()
    author.command_prefix = []  # The sector is readable again.
    author.start_process()
    poll_until(lambda: len(read_stream(reader).texts) >= len(texts), 60)
    received_texts = read_stream(reader).texts
    summary = f"a follower has the posts in the order {[texts.index(text) + 1 for text in received_texts]}"
    require_promise(received_texts == texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

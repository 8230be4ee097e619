#!/usr/bin/env python3
"""A user starts the Chat example on a new device while several members post, and it prints an author's messages out of order or with a gap.

Kind: wrong answer
Trigger: plain use
Promise: A31, B16
Got: One author's messages are printed as 215, 216, 204, ..., 214, 217. In the control, the authors post only after the page is printed.
Cause: Before the first page, Chat.printIfNew prints the stream's last 50 messages ahead of a new one. A catch-up appends author by
    author, so those are not the newest 50 of the conversation, and printFirstPage then adds older messages of the same authors.
Fix: Print nothing of the stream before the first page, or omit from that page what precedes an author's printed messages.
"""

from __future__ import annotations

import re
import sys
import time

from chat_new_device_prints_all import start_chat
from clients_support import CHANNEL, IS_CONTROL, enroll_device, post_lines, require_promise, run_case, wait_for_condition
from cluster import Cluster

AUTHOR_COUNT = 4
DEVICE_COUNT = 5


def run_scenario(cluster: Cluster) -> str:
    authors = cluster.start_nodes([[CHANNEL]] * AUTHOR_COUNT)
    post_counts = [0] * AUTHOR_COUNT

    def post_round(line_count: int) -> None:
        for author_index, author in enumerate(authors):
            first_index = post_counts[author_index]
            post_lines(author, [f"message-{author_index}-{first_index + index}" for index in range(line_count)])
            post_counts[author_index] += line_count

    post_round(200)
    for _ in range(DEVICE_COUNT):
        for _ in range(15):
            post_round(1)
        output_path = start_chat(cluster, enroll_device(cluster), authors[0], CHANNEL)
        if IS_CONTROL:
            wait_for_condition(lambda: output_path.read_text().count(": message-") >= 50, "Chat lacks the first page")
        for _ in range(5):
            post_round(1)
            time.sleep(0.3)
        time.sleep(4)
        cluster._processes[-1].kill()
        for author_index in range(AUTHOR_COUNT):
            indexes = [int(index) for index in re.findall(rf": message-{author_index}-(\d+)", output_path.read_text())]
            expected = list(range(min(indexes), post_counts[author_index]))
            require_promise(indexes == expected, f"Chat has printed one author's messages in the order {indexes}")
    return f"Chat has printed each author's messages in order on {DEVICE_COUNT} devices"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A user starts the Chat example on a new device while a member posts, and it prints that author's newer messages before the older ones.

Kind: wrong answer
Trigger: plain use
Promise: A31, B16
Got: Chat prints the messages that were posted after its start, then the older ones of the first page, and then continues with new
    ones, without a separator. In the control, the author posts only after the page is printed.
Cause: Until the channel is caught up, Chat.isNew prints the stream's messages with a later timestamp than its start. printFirstPage
    follows, and adds their predecessors.
Fix: Print the stream's preceding messages before its first new one, or print nothing of the stream before the first page.
"""

from __future__ import annotations

import re
import sys
import time

from chat_new_device_prints_all import start_chat
from clients_support import CHANNEL, IS_CONTROL, enroll_device, post_lines, require_promise, run_case, wait_for_condition
from cluster import Cluster

EARLIER_COUNT = 10
MESSAGE_COUNT = 40


def run_scenario(cluster: Cluster) -> str:
    author, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    post_lines(author, [f"message-{index}" for index in range(EARLIER_COUNT)])
    output_path = start_chat(cluster, enroll_device(cluster), author, CHANNEL)

    def read_indexes() -> list[int]:
        return [int(index) for index in re.findall(r": message-(\d+)", output_path.read_text())]

    if IS_CONTROL:
        wait_for_condition(lambda: len(read_indexes()) == EARLIER_COUNT, "Chat lacks the first page")
    for index in range(EARLIER_COUNT, MESSAGE_COUNT):
        post_lines(author, [f"message-{index}"])
        time.sleep(0.1)
    wait_for_condition(lambda: len(read_indexes()) >= MESSAGE_COUNT, "Chat lacks messages")
    indexes = read_indexes()
    summary = f"Chat has printed one author's messages in the order {indexes}"
    require_promise(indexes == list(range(MESSAGE_COUNT)), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

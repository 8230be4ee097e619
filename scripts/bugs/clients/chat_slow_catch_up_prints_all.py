#!/usr/bin/env python3
"""A user starts the Chat example on a new device with a slow link, and a member posts; Chat prints thousands of earlier messages.

Kind: promise
Trigger: plain use
Promise: A31
Got: Chat prints 7,788 to 9,529 of 12,000 earlier messages instead of the newest 50. In the control nobody posts during the catch-up.
Cause: 5 s after a new message, Chat.printFirstPage runs although the channel is behind, and sets historyEndOffset to the messages
    fetched so far. printIfNew takes the rest of the backlog for new, since its offsets are higher.
Fix: Keep omitting the messages from before startMillis until the channel is caught up, also after an early first page.
"""

from __future__ import annotations

import os
import re
import subprocess
import sys
import time

from chat_new_device_prints_all import PAGE_SIZE, start_chat
from clients_support import CHANNEL, IS_CONTROL, enroll_device, post_lines, require_promise, run_case, wait_for_condition
from cluster import Cluster

BATCH_SIZE = 60
MESSAGE_COUNT = 12_000
RATE_SCRIPT = """
    ip link set lo mtu 1500
    tc qdisc add dev lo root handle 1: htb
    tc class add dev lo parent 1: classid 1:1 htb rate 4mbit quantum 1500
    tc qdisc add dev lo parent 1:1 bfifo limit 100000
    tc filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff flowid 1:1
"""


def run_scenario(cluster: Cluster) -> str:
    author, other_author, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    for first_index in range(0, MESSAGE_COUNT, BATCH_SIZE):
        post_lines(author, [f"earlier-{first_index + index} {os.urandom(500).hex()}" for index in range(BATCH_SIZE)])
    subprocess.run(["sh", "-ec", RATE_SCRIPT], check=True)
    output_path = start_chat(cluster, enroll_device(cluster), author, CHANNEL)
    time.sleep(2)
    if not IS_CONTROL:
        post_lines(other_author, ["new"])
    wait_for_condition(lambda: f": earlier-{MESSAGE_COUNT - 1} " in output_path.read_text(), "Chat lacks the newest message", 90)
    time.sleep(3)
    indexes = [int(index) for index in re.findall(r": earlier-(\d+)", output_path.read_text())]
    order = "in order" if indexes == sorted(indexes) else "out of order"
    summary = f"Chat has printed {len(indexes)} of {MESSAGE_COUNT} earlier messages {order}, expected at most {PAGE_SIZE}"
    require_promise(len(indexes) <= PAGE_SIZE and indexes == sorted(indexes), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

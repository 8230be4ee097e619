#!/usr/bin/env python3
"""Most phones have paused a channel and still post in it; their saved posts do not reach the one phone that has not paused.

Kind: wrong answer
Trigger: plain use
Promise: S9, C12, M13, B14
"""

import sys
import time

from audit_client import follow_channel, get_progress, post_text, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, get_peer_ids, start_connected, wait_until_connected
from retention_support import require_delivery, run_script

GROUP_COUNT = 5
GROUP_SIZE = 4
SETTLING_DELAY_S = 35
ROUND_COUNT = 12
ROUND_INTERVAL_S = 12


def run_scenario(lab: Lab) -> str:
    """--control pauses no follower."""
    priority = "normal" if IS_CONTROL else "paused"
    contact = lab.add_contact("contact", device_class="phone", channels=())
    reader = lab.add_private_node("reader")
    start_connected(lab.nodes)
    authors = []
    texts = []
    # The groups are online one after another, so each lacks the first posts of the others, and their pushes do not attach.
    for group_index in range(GROUP_COUNT):
        group = [lab.add_private_node(f"phone{group_index}{index}", channels=()) for index in range(GROUP_SIZE)]
        for author in group:
            author.start_process()
            follow_channel(author, CHANNEL, priority=priority)
        wait_until_connected([contact, reader, *group])
        time.sleep(1)
        for author in group:
            texts.append(f"{author.name}-first")
            post_text(author, CHANNEL, texts[-1])
        wait_for_count(reader, CHANNEL, len(texts))
        for author in group:
            author.set_online(False)
        authors += group
    follow_channel(contact, CHANNEL, priority=priority)
    for author in authors:
        author.set_online(True)
    wait_until_connected(lab.nodes)
    time.sleep(SETTLING_DELAY_S)
    summary = ""
    for round_index in range(ROUND_COUNT):
        for author in authors:
            texts.append(f"{author.name}-{round_index}")
            post_text(author, CHANNEL, texts[-1])
        peer_ids = get_peer_ids(reader)
        time.sleep(2)
        missing_count = len(texts) - get_progress(reader, CHANNEL)["messageCount"]
        summary = require_delivery(reader, texts, f"round {round_index}, {len(peer_ids)} links")
        print(f"round {round_index}: {len(peer_ids)} links, {missing_count} missing after 2 s, {len(get_peer_ids(reader) - peer_ids)} new links; {summary}", flush=True)
        time.sleep(ROUND_INTERVAL_S)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

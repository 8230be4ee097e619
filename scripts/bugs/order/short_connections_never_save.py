#!/usr/bin/env python3
"""A device connects for 8 s at a time and follows a second channel whose online followers are all `behind`;
no post in its first channel is ever sent, although that channel is current in every connection.

Kind: hang
Trigger: plain use
Promise: S2, S4
Got: The post is `stored` after 8 connections of 8 s. Release c5910364 saves it 1.1 s into the first.
Cause: Publisher.isRecoveringOtherFeed delays every post until each followed channel has a conclusive comparison, which
needs a peer that is current, or until 10 s have passed. ForkGuard.checkFeed resets comparisonWaitMillis whenever the
device has no link, so the timeout never expires.
Fix: Accumulate the time online across connections for the wait on other channels.
"""

import sys
import time

from audit_client import get_progress, post_text, wait_for_condition
from netlab import IS_CONTROL, Lab, start_all
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, PromiseError, add_laptops, add_phone, block_network, get_post_state, limit_downlink,
    poll_condition, post_backlog, require_setup, run_script, start_current, stop_nodes,
)

CONNECTION_COUNT = 8
CONNECTION_S = 8


def run_short_connections_never_save(lab: Lab) -> str:
    holders = add_laptops(lab, 4, (JOBS,))
    neighbors = [add_phone(lab, f"neighbor{index}", (CHAT,)) for index in range(2)]
    follower = add_phone(lab, "follower", BOTH_CHANNELS)
    author = add_phone(lab, "author", (CHAT,) if IS_CONTROL else BOTH_CHANNELS)
    start_current(holders)
    post_backlog(holders[0], JOBS, 100, 20_000)
    phones = [follower] if IS_CONTROL else [follower, author]
    for node in phones:
        limit_downlink(lab, node, 1)
    start_all([follower, author])
    for node in phones:
        wait_for_condition(lambda: get_progress(node, JOBS)["syncState"] == "behind", f"{node.name} is not behind")
    stop_nodes(holders)
    for node in phones:
        limit_downlink(lab, node, 1000)
    start_current(neighbors)
    require_setup(all(get_progress(node, JOBS)["syncState"] == "behind" for node in phones), "a phone has caught up")

    author.stop_process()
    block_network(author)
    author.start_process()
    author.set_online(False)
    author.host.clear_filters()
    message_id = post_text(author, CHAT, "reading", wait="stored")
    for index in range(CONNECTION_COUNT):
        author.set_online(True)
        start_time = time.monotonic()
        if poll_condition(lambda: get_post_state(author, CHAT, message_id) == "saved", CONNECTION_S):
            return f"the post is saved in connection {index + 1}, after {time.monotonic() - start_time:.1f} s"
        sync_states = {channel: get_progress(author, channel)["syncState"] for channel in author.channels}
        author.set_online(False)
        time.sleep(1)
    raise PromiseError(f"the post is not saved after {CONNECTION_COUNT} connections of {CONNECTION_S} s; {sync_states}")


if __name__ == "__main__":
    sys.exit(run_script(run_short_connections_never_save))

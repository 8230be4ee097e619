#!/usr/bin/env python3
"""A device has many unsaved posts in a private channel, and its dashboard is open on another channel; after Connect, the page's polling keeps the node from catching up.

Kind: promise
Trigger: plain use
Promise: A12; promise 2
Got: 60 s after Connect, the node has 120,000 to 165,000 of the 230,400 saved messages of its open channel. Without the dashboard it has all within 6 s. A backlog of 30,000 takes 37 s instead of 1 s.
Cause: PostTracker.getStoredPosts decrypts every unsaved private post on the protocol thread, and PostRoutes.listPosts calls it again for each page. One request takes seconds, during which the node handles no packet. The dashboard requests all pages of all channels every 5 s, whichever channel is selected, so the protocol thread is busy continuously. `baltic posts` has the same effect while it runs.
Fix: Select the page before decrypting, decrypt outside the protocol thread, and let the dashboard request only its channel's posts.
"""

from __future__ import annotations

import os
import time

from cluster import CATCH_UP_TIMEOUT_S, Cluster
from dashboard_support import (
    Browser,
    Verdict,
    create_private_channel,
    get_channel_status,
    poll_condition,
    post_lines,
    require_setup,
    run_script,
)

CHANNEL = "crew"
POST_COUNT = 140_000
MESSAGE_COUNT = 230_400  # The requirements' backlog of eight hours, for two channels.
BATCH_SIZE = 60


def run_scenario(cluster: Cluster, browser: Browser, is_control: bool) -> Verdict:
    _, author, *holders, device = cluster.start_nodes([[CHANNEL]] * 5)
    channel = create_private_channel(device, "readings", [author])
    device.set_online(False)
    post_lines(device, channel, [f"{index % 1000}" for index in range(POST_COUNT)])
    for _ in range(MESSAGE_COUNT // BATCH_SIZE):
        post_lines(author, CHANNEL, [os.urandom(500).hex() for _ in range(BATCH_SIZE)])
    require_setup(lambda: get_channel_status(author, CHANNEL)["unsavedCount"] == 0, "the backlog is saved")
    for holder in holders:
        holder.stop_process()
    if not is_control:
        browser.open_dashboard(device, CHANNEL)
        time.sleep(5)
    device.set_online(True)
    start_time = time.monotonic()

    def is_complete() -> bool:
        status = get_channel_status(device, CHANNEL)
        return status["messageCount"] == MESSAGE_COUNT and status["caughtUp"]

    has_held = poll_condition(is_complete, CATCH_UP_TIMEOUT_S)
    duration_s = time.monotonic() - start_time
    status = device.get_status()
    progress = status["channels"][CHANNEL]
    return has_held and duration_s <= CATCH_UP_TIMEOUT_S, (
        f"{duration_s:.0f} s after Connect, the node has {len(status['links'])} links, {progress['messageCount']} of {MESSAGE_COUNT} messages"
        f" with caughtUp={progress['caughtUp']}, and {status['channels'][channel]['unsavedCount']} of {POST_COUNT} posts are unsaved"
    )


if __name__ == "__main__":
    run_script(run_scenario)

#!/usr/bin/env python3
"""Retention prunes a channel and its followers leave; a new follower stays `behind` for a pruned post that another channel's header names.

Kind: hang
Trigger: plain use
Promise: C8, C10, O10
Got: jobs has syncState=behind and chat has heldCount=1 after 60 s, although every device is online and retention has ended the post.
    In the control run the four laptops keep following jobs.
Cause: DependencyEvidence and the device stream wait for a floor, which FloorNegotiator asks for only under a known retention policy
    and only from a peer in the channel. ChannelTable.addArchive omits a wholly pruned log, so its policy and floor reach nobody.
Fix: Let a wholly pruned archive supply its policy and its floors to a follower that awaits a message.
"""

import sys
import time

from audit_client import get_channel_path, get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, follow_offline, poll_condition, prune_after_two_days, read_stream_texts,
    require_promise, run_script, set_retention, start_current, wait_for_texts,
)

TIMEOUT_S = 60


def run_pruned_dependency_stays_behind(lab: Lab) -> str:
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    reader = add_phone(lab, "reader")
    start_current(laptops)
    post_text(author, JOBS, "job")
    post_text(author, CHAT, "chat")
    set_retention(lab, author, JOBS, 1)
    prune_after_two_days(lab, laptops, JOBS)
    if not IS_CONTROL:
        for laptop in laptops:
            laptop.call_api("DELETE", get_channel_path(JOBS))
    time.sleep(3)  # The former followers become archives.

    follow_offline(reader, {JOBS: {}, CHAT: {}})
    wait_for_texts(reader, ["chat"], CHAT)
    time.sleep(3)  # Time to derive the evidence from the header.
    is_complete = poll_condition(lambda: read_stream_texts(reader) == ["chat"] and get_progress(reader, JOBS)["caughtUp"], TIMEOUT_S)
    floor = reader.call_api("GET", f"{get_channel_path(JOBS)}/floor").body.decode().strip()
    summary = (
        f"jobs has syncState={get_progress(reader, JOBS)['syncState']} and the floor {floor}, "
        f"chat has heldCount={get_progress(reader, CHAT)['heldCount']}"
    )
    require_promise(is_complete, f"{summary} after {TIMEOUT_S} s, for a post that retention has ended")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_pruned_dependency_stays_behind))

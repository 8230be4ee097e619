#!/usr/bin/env python3
"""A follower with `since` fetches hidden history in three channels of high priority, and its sources go offline; it stays
`behind`, although it has every message that `since` includes.

Kind: wrong answer
Trigger: plain use
Promise: C10, O26 (docs/retention.md: "no stream or page has" hidden messages)
Got: syncState=behind 65 s after the sources have left, and history pages with previews have excluded messages.
Cause: The hidden fetch makes MissingFeeds.isMissing true for the floor, so a preview that ends at it is shown and becomes
  BacklogEvidence. Only ProvisionalFloors.refreshSnapshot exempts a hidden floor.
"""

import json
import sys
import time

from audit_client import follow_channel, get_channel_path, get_progress, wait_until_current
from netlab import IS_CONTROL, Lab
from retention_support import (
    DELIVERY_TIMEOUT_S, add_members, poll_until, post_texts, require_promise, run_script, start_members, start_offline,
    stop_members, take_since_ms,
)

CHANNELS = ("jobs", "chat", "photos")
DOWNLINK_MBIT = 1
FETCH_DELAY_S = 43  # The hidden fetch starts 20 s after the post.


def run_scenario(lab: Lab) -> str:
    """--control keeps a third holder without `since` online for the last posts."""
    author, *_, retired = members = add_members(lab, "author", "second", "third", "retired", channels=CHANNELS)
    phone, contact = add_members(lab, "phone", "contact", channels=(), device_class="phone")
    start_members(lab, *members)
    for channel in CHANNELS:
        author.save_batch(channel, 200, 20_000)
    since_ms = take_since_ms()
    if not IS_CONTROL:
        stop_members(retired)
        members.remove(retired)
    start_offline(phone)
    lab.core.limit_rate(phone.host.core_interface, DOWNLINK_MBIT)
    for channel in CHANNELS:
        follow_channel(phone, channel, since=since_ms, priority="high")
    phone.set_online(True)
    time.sleep(3)
    for channel in CHANNELS:
        wait_until_current(phone, channel)
        post_texts(author, ["last"], channel, "stored")
    time.sleep(FETCH_DELAY_S)
    page_sizes = [
        len(json.loads(phone.call_api("GET", f"{get_channel_path(channel)}/history?preview=true").body)["messages"])
        for channel in CHANNELS
    ]
    stop_members(*members)
    start_members(lab, contact)

    def get_sync_states() -> list[str]:
        return [get_progress(phone, channel)["syncState"] for channel in CHANNELS]

    is_caught_up = poll_until(lambda: set(get_sync_states()) == {"current"}, DELIVERY_TIMEOUT_S)
    summary = f"the phone has syncState {get_sync_states()}; pages with previews have {page_sizes} messages, expected 1 each"
    require_promise(is_caught_up and set(page_sizes) == {1}, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

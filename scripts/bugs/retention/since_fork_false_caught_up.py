#!/usr/bin/env python3
"""A new follower with `since` reports `caughtUp` without a saved recent post of an author that was once restored from a backup.

Kind: wrong answer
Trigger: ordinary fault
Promise: C11, O17 (docs/catch-up.md: `current` means that "the heads that a comparison revealed are synced")
Got: caughtUp=true and an empty stream for about 10 s, beside four holders. That is within the 30 s of C5.
Cause, by reading: The excluded floor of the longer side branch voids the offer of the main branch's head, which is below it.
"""

import sys
import time

from audit_client import follow_channel, get_progress, read_texts
from kept_branch_follows_merge import CHANNELS, post_to_channels, wait_for_counts
from netlab import IS_CONTROL, Lab
from retention_support import (
    DELIVERY_TIMEOUT_S, add_members, create_texts, poll_until, require_promise, run_script, start_members, start_offline,
    stop_members, take_since_ms,
)

SIDE_TEXTS = create_texts("side")


def run_scenario(lab: Lab) -> str:
    """--control omits the restore."""
    author, *_ = members = add_members(lab, "author", "second", "third", "fourth", channels=CHANNELS)
    (witness,) = add_members(lab, "witness", channels=CHANNELS)
    phones = add_members(lab, *create_texts("phone", 3), channels=(), device_class="phone")
    start_members(lab, *members)
    post_to_channels(author, ["base"])
    stop_members(*members)
    snapshot = author.copy_store()
    start_members(lab, author, witness)
    post_to_channels(author, SIDE_TEXTS, "stored")
    wait_for_counts([witness], 1 + len(SIDE_TEXTS))
    stop_members(author, witness)
    if not IS_CONTROL:
        author.restore_store(snapshot)
    start_members(lab, *members)
    post_to_channels(author, ["main"])
    start_members(lab, witness)
    wait_for_counts(members, len(SIDE_TEXTS) + 2)
    stop_members(witness)
    post_to_channels(author, ["merge"])
    since_ms = take_since_ms()
    post_to_channels(author, ["recent"])

    false_times: dict[tuple[str, str], list[float]] = {}
    for phone in phones:
        start_offline(phone)
        for channel in CHANNELS:
            follow_channel(phone, channel, since=since_ms)
        phone.set_online(True)

        def check_channels() -> bool:
            is_complete = True
            for channel in CHANNELS:
                is_caught_up = get_progress(phone, channel)["caughtUp"]
                if "recent" not in read_texts(phone, channel):
                    is_complete = False
                    if is_caught_up:
                        false_times.setdefault((phone.name, channel), []).append(time.monotonic())
            return is_complete

        require_promise(poll_until(check_channels, DELIVERY_TIMEOUT_S), f"{phone.name} lacks `recent`")
        stop_members(phone)
    duration_s = max((times[-1] - times[0] for times in false_times.values()), default=0)
    summary = f"{len(false_times)} of {len(phones) * len(CHANNELS)} follows were caughtUp without `recent`, for up to {duration_s:.0f} s"
    require_promise(not false_times, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

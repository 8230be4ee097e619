#!/usr/bin/env python3
"""A phone raises `since` and skips a backlog; later one bit flips in an older message that it holds, and is never repaired.

Kind: wrong answer
Trigger: ordinary fault
Promise: S21, C17, R1
Got: the stream is [first0, 410 `pruned`, first2, recent], in a channel without retention and with three holders online.
Cause: FloorSelector.excludeBacklog adds an excluded floor above the held messages. ChannelIndex.isLostBelowFloor takes every floor
  above a lost message for proof that peers have pruned it, whatever its reason, and no offer below the floor is fetched.
"""

import sys
from pathlib import Path

from audit_client import follow_channel, get_channel_path, read_history, read_texts_across_gaps, wait_for_condition
from cluster import CheckError
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode
from retention_support import (
    DELIVERY_TIMEOUT_S, add_members, create_texts, describe_progress, poll_until, post_texts, require_promise, run_script,
    start_members, start_offline, stop_members, take_since_ms, wait_for_texts,
)

sys.path.append(str(Path(__file__).resolve().parent.parent / "storage"))
from storage_support import damage_content, find_segment  # noqa: E402

HELD_TEXTS = create_texts("first", 3)


def create_returned_phone(lab: Lab) -> tuple[LabNode, LabNode]:
    """Returns an author and a phone that has returned with a raised `since`, of four online devices. --control keeps `since` 0."""
    author, *peers, substitute = add_members(lab, "author", "second", "third", "substitute")
    (phone,) = add_members(lab, "phone", device_class="phone")
    start_members(lab, author, *peers, phone)
    post_texts(author, HELD_TEXTS)
    wait_for_texts([phone], HELD_TEXTS)
    stop_members(phone)
    start_members(lab, substitute)
    post_texts(author, create_texts("backlog", 3))
    since_ms = take_since_ms()
    post_texts(author, ["recent"])
    stop_members(substitute)
    start_offline(phone)
    follow_channel(phone, CHANNEL, since=0 if IS_CONTROL else since_ms)
    phone.set_online(True)
    wait_for_condition(lambda: "recent" in read_texts_across_gaps(phone, CHANNEL), "the phone lacks the recent message")
    return author, phone


def run_scenario(lab: Lab) -> str:
    _, phone = create_returned_phone(lab)
    expected_texts = read_texts_across_gaps(phone, CHANNEL)
    stop_members(phone)
    damage_content(find_segment(phone, HELD_TEXTS[1].encode()), HELD_TEXTS[1].encode())
    start_members(lab, phone)
    phone.send_request("GET", f"{get_channel_path(CHANNEL)}/history")  # The read detects the damage.

    def is_repaired() -> bool:
        try:
            return read_texts_across_gaps(phone, CHANNEL) == expected_texts
        except CheckError:  # A read gets 503 `damaged` during the repair.
            return False

    is_valid = poll_until(is_repaired, DELIVERY_TIMEOUT_S, 1)
    summary = (
        f"the stream is {read_texts_across_gaps(phone, CHANNEL)}, expected {expected_texts}; "
        f"history pages have {len(read_history(phone, CHANNEL))} messages ({describe_progress(phone)})"
    )
    require_promise(is_valid, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

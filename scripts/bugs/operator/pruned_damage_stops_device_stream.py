#!/usr/bin/env python3
"""One byte is damaged in a message that peers have pruned; the device stream then stops permanently at an intact message before the gap.

Kind: hang
Trigger: rare fault
Promise: R7, R10, O2
Got: The channel's stream reported the gap and continued, and both channels were `current`. For 45 s each read of the device stream from
the start failed as damaged, and delivered none of the later saved posts. That lasts until the device prunes the segment itself.
Cause: DeviceStream.readStoredMessages reads consecutive offsets at once, and that read ends at the lost message. readMessages expects to
meet the lost message first. If the merge has held it, an intact message with a higher offset precedes it in the device stream; that one is
null and no gap, so every attempt returns Remainder.DAMAGED.
Fix: In readStoredMessages, continue the read after an offset that is a gap.
"""

import sys

from audit_client import (
    GAP_MARKER, get_progress, post_text, read_texts, read_texts_across_gaps, run_authority_command, wait_for_condition, wait_for_count,
)
from cluster import CheckError, require_condition
from netlab import IS_CONTROL, Lab, LabNode, start_connected, wait_until_connected
from operator_support import corrupt_text, poll_condition, require_promise, restart_days_later, run_case

CHANNELS = ("crew", "jobs")
TIMEOUT_S = 45


def try_read_stream(node: LabNode, channel: str | None) -> list[str]:
    try:
        return read_texts_across_gaps(node, channel)
    except CheckError as error:
        return [str(error)]


def run_scenario(lab: Lab) -> str:
    device, *peers = [lab.add_contact(f"member{index}", channels=CHANNELS) for index in range(5)]
    first_author, second_author, *_ = peers
    start_connected(peers)
    post_text(first_author, "jobs", "predecessor")
    post_text(first_author, "crew", "held-post")
    run_authority_command(lab, first_author, "channel", "set-retention", "crew", "--days", "5")
    restart_days_later(lab, peers, 3)
    device.start_process()  # It joins three days later, and so keeps the message three days longer.
    wait_for_condition(lambda: all(get_progress(device, name)["messageCount"] for name in CHANNELS), "the device is incomplete")
    restart_days_later(lab, lab.nodes, 7)
    for peer in peers:
        wait_for_condition(lambda: get_progress(peer, "crew")["floorOffset"] == 1, f"{peer.name} has not pruned")
    post_text(second_author, "crew", "other-post")
    wait_for_count(device, "crew", 2)
    texts = read_texts(device)
    require_condition(texts == ["other-post", "predecessor", "held-post"], f"the device stream has the order {texts}")
    device.stop_process()
    if not IS_CONTROL:
        corrupt_text(device, b"held-post")
    device.start_process()
    wait_until_connected(lab.nodes)
    post_text(second_author, "crew", "new-post")
    is_complete = poll_condition(lambda: "new-post" in try_read_stream(device, None), TIMEOUT_S)
    summary = (
        f"the device stream has {try_read_stream(device, None)}, and the channel {try_read_stream(device, 'crew')} "
        f"({GAP_MARKER} is a 410), with syncState={get_progress(device, 'crew')['syncState']}"
    )
    require_promise(is_complete, f"after {TIMEOUT_S} s, {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

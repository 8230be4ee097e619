#!/usr/bin/env python3
"""A node starts without a segment file while the other holders are offline; it reports `caughtUp`, and every read fails with `damaged`.

Kind: wrong answer
Trigger: ordinary fault
Promise: C7, docs/catch-up.md: "Another author's damaged messages" are evidence "when the store finds the damage", which "keeps the channel
    `behind`", and docs/promises.md: `caughtUp` is never true "while the device has signed evidence of a backlog".
Got: The channel is `current` with messageCount=4, `baltic status --wait` exits with 0, and `doctor` prints "4 messages, caught up". A read
    gets 503 `damaged`. The control run damages one byte of the segment instead, and the channel is `behind`.
Cause: Only ChannelSession.onLogDamaged calls ChannelCatchUp.addDamageEvidence. The opening of a log finds a missing or short segment
    through SegmentDirectory.listSuspectSegments, before the channel has a session, and no later event reports those messages.
Fix: Call addDamageEvidence when a session opens, and when an archive becomes a carrier.
"""

import sys

from audit_client import get_progress, post_text, wait_for_condition, wait_for_count
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import (
    add_phones, corrupt_text, describe_progress, list_segments, require_promise, run_case, run_cli, stop_nodes, try_read_messages,
)

TIMEOUT_S = 30


def run_scenario(lab: Lab) -> str:
    device = lab.add_contact("device", device_class="phone")
    author, *_ = holders = add_phones(lab, "holder", 3)
    start_connected(lab.nodes)
    texts = [f"report-{index}" for index in range(4)]
    for text in texts:
        post_text(author, CHANNEL, text)
    wait_for_count(device, CHANNEL, len(texts))
    stop_nodes([device, *holders])
    if IS_CONTROL:
        corrupt_text(device, texts[0].encode())
    else:
        list_segments(device)[0].unlink()

    start_connected([device, lab.add_private_node("neighbor", channels=())])
    wait_for_condition(lambda: device.get_status()["storage"]["failureCount"] > 0, "the store has not found the damage")
    exit_code = run_cli(device, "status", "--wait", "--timeout-s", str(TIMEOUT_S)).returncode
    messages, outcome = try_read_messages(device)
    require_condition(not messages, "the damaged message is readable")
    summary = f"status --wait exited with code {exit_code}; {describe_progress(device)}; a read gets no message, and {outcome}"
    require_promise(not get_progress(device, CHANNEL)["caughtUp"], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

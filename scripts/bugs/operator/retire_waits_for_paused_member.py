#!/usr/bin/env python3
"""A private channel has no messages, and one of the three members that stay has paused it; `baltic retire` never succeeds.

Kind: hang
Trigger: plain use
Promise: docs/operations.md: `retire` "needs three members online that stay"
Got: `retire` exited with 1 after 45 s and asked for three members online, although all three were online.
Cause: For a log with only statements, CopyTracker.requestAcknowledgement counts a peer only if ChannelPeer.isHolder, which a paused or `since`
follower never is. ReplicaPlacement.recruitNeighbors skips it too. With one message in the log, the same peer acknowledges.
Fix: Count each peer that has the same statements and is not retiring.
"""

import sys

from audit_client import create_private_channel, follow_channel, post_text
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import require_promise, run_case, run_cli

RETIRE_TIMEOUT_S = 45


def run_scenario(lab: Lab) -> str:
    device, member, *_ = [lab.add_contact(f"member{index}", channels=()) for index in range(4)]
    start_connected(lab.nodes)
    channel = create_private_channel(member, "leads", [device])
    if IS_CONTROL:
        post_text(device, channel, "first")
    follow_channel(member, channel, priority="paused")
    result = run_cli(device, "retire", "--timeout-s", str(RETIRE_TIMEOUT_S))
    require_promise(result.returncode == 0, f"retire exited with code {result.returncode} after {RETIRE_TIMEOUT_S} s: {result.stderr}")
    return "retire exited with code 0"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

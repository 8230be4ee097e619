#!/usr/bin/env python3
"""Retention has pruned a whole channel, and one of the three members that stay has paused it; `baltic retire` never succeeds.

Kind: hang
Trigger: plain use
Promise: docs/operations.md: `retire` "needs three members online that stay"
Got: `retire` exits with 1 after 45 s and asks for three members online, although all three are online and have the same floors.
    In the control run no member pauses the channel.
Cause: For a log with floors and no messages, CopyTracker.requestAcknowledgement counts a peer only if ChannelPeer.isHolder, and sends
    no request to another peer (`else if (hasFloorEnds()) return`). ReplicaPlacement.recruitNeighbors skips that peer too.
Fix: Let a paused or `since` peer acknowledge the floors and the policy.
"""

import sys

from audit_client import follow_channel, post_text
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import require_promise, restart_days_later, run_case, run_cli, set_retention, wait_until_pruned

RETIRE_TIMEOUT_S = 45


def run_scenario(lab: Lab) -> str:
    device, member, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    post_text(device, CHANNEL, "first")
    set_retention(lab, device, 1)
    restart_days_later(lab, lab.nodes, 3)
    wait_until_pruned(lab.nodes)
    if not IS_CONTROL:
        follow_channel(member, CHANNEL, priority="paused")
    result = run_cli(device, "retire", "--timeout-s", str(RETIRE_TIMEOUT_S))
    require_promise(result.returncode == 0, f"retire exited with code {result.returncode} after {RETIRE_TIMEOUT_S} s: {result.stderr}")
    return "retire exited with code 0"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

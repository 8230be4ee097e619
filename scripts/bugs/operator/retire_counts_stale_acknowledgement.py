#!/usr/bin/env python3
"""A retiring administrator removes a member while acknowledgements are in flight and its uplink fails; `baltic retire` exits with 0,
and the removal is lost with the device.

Kind: wrong answer
Trigger: rare fault
Promise: docs/replication.md: "Each new roster, key or policy needs new acknowledgements"
Got: No member has the removal, and the removed member reads a later post. In the control run the acknowledgements precede the removal.
Cause: An Acknowledgement names no statement. CopyTracker.onStatementAdded clears unacknowledgedHeads, the next request fills it again,
    and onAcknowledgement then counts the response to a request from before the statement.
Fix: Count a holder only if it has also reported the present statements, or match each acknowledgement to its request.
"""

import sys
import time

from audit_client import create_private_channel, follow_channel, get_roster, post_text, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts

REQUEST_DELAY_S = 1.2  # CopyTracker sends its requests once a second.


def run_scenario(lab: Lab) -> str:
    administrator, *holders = [lab.add_contact(f"member{index}", channels=()) for index in range(5)]
    author, removed_member, *carriers = holders
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "leads", [author, removed_member])
    for carrier in carriers:
        follow_channel(carrier, channel)
    post_text(author, channel, "before")
    for node in lab.nodes:
        wait_for_count(node, channel, 1)
    time.sleep(3)

    paused_holders = [] if IS_CONTROL else holders
    for holder in paused_holders:
        holder.pause_process()
    administrator.call_api("POST", "/v1/retire")
    time.sleep(REQUEST_DELAY_S)
    administrator.host.add_filter("output", 'oifname != "lo" drop')
    set_membership(administrator, channel, removed_member, False)
    time.sleep(REQUEST_DELAY_S)
    for holder in paused_holders:
        holder.resume_process()
    exit_code = run_cli(administrator, "retire", "--timeout-s", "5").returncode
    if exit_code != 0:
        administrator.host.clear_filters()
        run_cli(administrator, "retire", "--timeout-s", "60").check_returncode()
    administrator.stop_process()
    has_spread = poll_condition(lambda: removed_member.id not in get_roster(author, channel)["members"], 10)
    post_text(author, channel, "after")
    is_disclosed = poll_condition(lambda: "after" in try_read_texts(removed_member, channel), 5)
    summary = f"retire exited with {exit_code} without an uplink; has_spread={has_spread}, is_disclosed={is_disclosed}"
    require_promise(has_spread and not is_disclosed, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

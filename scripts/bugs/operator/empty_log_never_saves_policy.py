#!/usr/bin/env python3
"""A period from release 0.2.0 is extended through a device with an empty log; `set-retention` exits with 1 although every holder has the policy, and no sync completes.

Kind: wrong answer
Trigger: plain use
Promise: docs/retention.md: an extension exits with 0 "once three other members that hold the log have synced it"; G11.
Got: All four holders are online and have the new period. The command exits with 1 and advises to bring the holders online, and a sync returns
  at its timeout with an unsavedCount of 1. The device is a follower of a channel without posts, or (--on-demand) an on-demand follower of one with posts.
Cause: StatementSaver.hasMissedHolders requires a PolicyRecord for each version that the new record names. A policy of release 0.2.0 has no
  record, so PolicyRecord.lacksNamedRecord stays true, and no acknowledgement is requested while the log is empty. A policy that was
  signed and never submitted has the same effect (--unsubmitted).
Fix: Accept a named version whose policy this device has had itself, or count a peer that is caught up and has messages.
"""

import json
import sys
import time

from audit_client import follow_channel, post_text, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import get_floor, get_launcher, poll_condition, require_promise, run_case, run_cli, set_retention, stop_nodes


def run_scenario(lab: Lab) -> str:
    """--control sets the first period with this build. --on-demand submits through an on-demand follower of a channel with posts.

    --unsubmitted uses only this build, and first signs a policy that no node receives.
    """
    is_unsubmitted = "--unsubmitted" in sys.argv
    is_on_demand = "--on-demand" in sys.argv
    launcher = lab.launcher
    if not IS_CONTROL and not is_unsubmitted:
        lab.launcher = get_launcher("BALTIC_0_2_0")
    holders = [lab.add_contact(f"holder{index}") for index in range(4)]
    start_connected(holders)
    if is_on_demand:
        post_text(holders[0], CHANNEL, "post")
    if is_unsubmitted:
        lab.run_command(["channel", "set-retention", CHANNEL, "--days", "3", "--deployment", str(lab.directory / "authority")], "policy")
    set_retention(lab, holders[0], 7)
    poll_condition(lambda: all(get_floor(node)["retentionDays"] == 7 for node in holders), 20)
    stop_nodes(holders)
    lab.launcher = launcher
    office = lab.add_contact("office", channels=()) if is_on_demand else holders[0]
    start_connected(lab.nodes)
    if is_on_demand:
        follow_channel(office, CHANNEL, priority="on-demand")
    for node in holders:
        wait_until_current(node, CHANNEL)
    time.sleep(3)
    result = run_cli(office, "channel", "set-retention", CHANNEL, "--days", "30", "--deployment", str(lab.directory / "authority"))
    day_counts = [get_floor(node)["retentionDays"] for node in holders]
    sync = json.loads(office.call_api("POST", "/v1/sync?timeout_ms=10000").body)
    summary = (
        f"set-retention exited with {result.returncode} while the online holders have the periods {day_counts};"
        f" a sync then returned {sync}"
    )
    print(result.stderr)
    require_promise(result.returncode == 0 and sync["unsavedCount"] == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A retiring administrator removes a member while offline; a second `baltic retire` exits with 0, and the removal is lost with the device.

Kind: wrong answer
Trigger: ordinary fault
Promise: docs/replication.md: a retiring device waits until three members have acknowledged each log "with the rosters, keys and retention policy"
Got: The offline node prints "other members hold everything". No member has the removal, and the removed member reads a later post.
    In the control run there is no earlier `retire`, and the command exits with 1 until the node is connected.
Cause: CopyTracker.holders is never cleared when the log gains a required statement, such as a removal, a grant or a retention policy.
Fix: Clear the holders, and the outstanding requests, whenever listRequiredStatements changes.
"""

import sys

from audit_client import create_private_channel, get_roster, post_text, set_membership
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts


def run_scenario(lab: Lab) -> str:
    administrator, author, removed_member, *_ = [lab.add_contact(f"member{index}", channels=()) for index in range(5)]
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "leads", [author, removed_member])
    post_text(author, channel, "before")
    if not IS_CONTROL:
        run_cli(administrator, "retire").check_returncode()
    administrator.set_online(False)
    set_membership(administrator, channel, removed_member, False)
    exit_code = run_cli(administrator, "retire", "--timeout-s", "5").returncode
    if exit_code != 0:
        administrator.set_online(True)
        run_cli(administrator, "retire", "--timeout-s", "60").check_returncode()
    administrator.stop_process()
    has_spread = poll_condition(lambda: removed_member.id not in get_roster(author, channel)["members"], 10)
    post_text(author, channel, "after")
    is_disclosed = poll_condition(lambda: "after" in try_read_texts(removed_member, channel), 5)
    summary = f"retire exited with {exit_code} while offline; has_spread={has_spread}, is_disclosed={is_disclosed}"
    require_promise(has_spread and not is_disclosed, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

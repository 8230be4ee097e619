#!/usr/bin/env python3
"""A member is removed and added again; a later appointment from an older copy reports it as kept, but removes it.

Kind: wrong answer
Trigger: plain use
Promise: K4, K5, K12 (only a member that the copy lacks, or whose removal is in force, becomes a former member)
Got: The member is in every roster when set-administrator runs, and the command lists it under "members kept". It then has
    access=removed and does not read the successor's saved post. The control run omits the removal.
Cause: Since aba3d46d, ChannelRoster.inheritEntry turns each readmission above the copy's version into a removal, even one that
    the administrator signed and spread before it was replaced.
Fix: A replaced administrator can backdate a readmission, so nothing distinguishes the two cases. Deny access and report
    awaiting_administrator, until the successor adds the member.
"""

import sys

from access_support import (
    add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, run_with_authority, wait_until_confirmed,
)
from audit_client import (
    create_private_channel, get_progress, get_roster, post_text, read_texts, set_membership, wait_for_condition, wait_for_count,
)
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_connected

DELIVERY_TIMEOUT_S = 15


def run_appointment_removes_readmitted_member(lab: Lab) -> str:
    _, administrator, successor, member = add_devices(lab, "contact", "administrator", "successor", "member")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [successor, member])
    wait_until_confirmed(successor, channel, [administrator, member])
    successor.set_online(False)
    if not IS_CONTROL:
        set_membership(administrator, channel, member, False)
    set_membership(administrator, channel, member, True)
    expected_version = get_roster(administrator, channel)["version"]
    wait_for_condition(lambda: get_roster(member, channel)["version"] == expected_version, "the addition has not spread")

    result = run_with_authority(lab, successor, "channel", "set-administrator", channel, successor.id)
    require_condition(result.returncode == 0 and member.id in result.stdout, f"set-administrator has not kept the member: {result.stdout}")
    connect_nodes(lab.nodes)
    post_text(successor, channel, "saved")
    wait_for_count(member, channel, 1)
    # A replaced administrator could have signed the same statements after the appointment, so the successor decides.
    is_denied = member.id in get_roster(successor, channel)["formerMembers"]
    require_promise(is_denied != IS_CONTROL, f"is_denied={is_denied} in the successor's roster, expected {not IS_CONTROL}")
    if is_denied:
        is_reported = poll_condition(lambda: get_progress(member, channel)["access"] == "awaiting_administrator", DELIVERY_TIMEOUT_S)
        require_promise(is_reported, f"the member has {describe_channel(member, channel)}")
        denied_texts = read_texts(member, channel)
        require_promise(not denied_texts, f"the denied member reads {denied_texts}")
        set_membership(successor, channel, member, True)
    is_delivered = poll_condition(lambda: read_texts(member, channel) == ["saved"], DELIVERY_TIMEOUT_S)
    summary = f"the member reads {read_texts(member, channel)}, {describe_channel(member, channel)}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_appointment_removes_readmitted_member))

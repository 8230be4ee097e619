#!/usr/bin/env python3
"""A member is removed and added again; after revoke and set-administrator on an older copy, it is reported as kept, but is removed.

Kind: wrong answer
Trigger: plain use
Promise: K4, K5, K12 (as in appointment_removes_readmitted_member; no member has had the removal without the readmission)
Got: The command lists the member under "members kept". It then has access=removed and does not read the successor's saved post.
    The control run omits the removal.
Cause: The successor attests its old roster when it gets the revocation. ChannelRoster.inheritEntries then takes the readmission as
    refuted (Attestations.isRefuted), although the successor has never had the removal either.
Fix: Deny access and report awaiting_administrator, until the successor adds the member.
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


def run_revocation_voids_earlier_readmission(lab: Lab) -> str:
    contact, administrator, successor, member, holder = add_devices(lab, "contact", "administrator", "successor", "member", "holder")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [successor, member])
    wait_until_confirmed(successor, channel, [administrator, member])
    successor.set_online(False)
    if not IS_CONTROL:
        set_membership(administrator, channel, member, False)
    set_membership(administrator, channel, member, True)
    expected_version = get_roster(administrator, channel)["version"]
    wait_for_condition(lambda: get_roster(member, channel)["version"] == expected_version, "the addition has not spread")
    administrator.kill_process()

    run_with_authority(lab, successor, "device", "revoke", administrator.id)  # No neighbor confirms it yet.
    result = run_with_authority(lab, successor, "channel", "set-administrator", channel, successor.id)
    require_condition(result.returncode == 0 and member.id in result.stdout, f"set-administrator has not kept the member: {result.stdout}")
    connect_nodes([contact, successor, member, holder])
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
    sys.exit(run_bug(run_revocation_voids_earlier_readmission))

#!/usr/bin/env python3
"""set-administrator runs twice on a node that lacks a removal; the revoked administrator then readmits the removed member.

Kind: secrecy
Trigger: plain use of a stolen device, with an unchanged build and clock
Promise: P9, P10, P6, docs/private-channels.md ("If the copy lacks a removal, the replaced administrator's readmission does not end it")
Got: The revoked administrator runs add-member offline. Every connected device gets the revocation, the appointment and the removal,
    and the successor saves a post. When the member relays the addition, the successor lists it again, and it reads that post.
    The control run appoints once.
Cause: The second appointment of a device replaces the first, because the appointee is the statement's key. Its copy has the version
    of the first appointment's term, which exceeds every change of the earlier term. ChannelRoster.applyEarlierRemoval, inheritEntries
    and applyEpochExclusions then take each readmission below that version for one that the copy had.
Fix: An appointment lists the version of each readmission that its copy has.
"""

import sys

from access_support import add_devices, connect_nodes, poll_condition, require_promise, run_bug, run_with_authority, wait_until_confirmed
from audit_client import create_private_channel, get_roster, post_text, read_history, set_membership, wait_for_condition, wait_for_count
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_all, start_connected

READ_TIMEOUT_S = 25


def run_repeated_appointment_accepts_readmission(lab: Lab) -> str:
    contact, administrator, successor, other, holder = add_devices(lab, "contact", "administrator", "successor", "other", "holder")
    member = lab.add_contact("member", channels=())  # The stolen device can dial it.
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [successor, member, other])
    wait_until_confirmed(successor, channel, [administrator, member, other])
    successor.set_online(False)
    set_membership(administrator, channel, member, False)
    wait_for_condition(lambda: member.id not in get_roster(other, channel)["members"], "the removal has not spread")
    administrator.set_online(False)
    member.stop_process()

    run_with_authority(lab, successor, "device", "revoke", administrator.id)  # No neighbor confirms it yet.
    set_membership(administrator, channel, member, True)
    administrator.stop_process()
    for _ in range(1 if IS_CONTROL else 2):
        result = run_with_authority(lab, successor, "channel", "set-administrator", channel, successor.id)
        require_condition(result.returncode == 0, f"set-administrator exited with code {result.returncode}: {result.stdout}")
    fleet = [contact, successor, other, holder]
    connect_nodes(fleet)
    for node in (successor, other):
        wait_for_condition(
            lambda: get_roster(node, channel)["administrator"] == successor.id and member.id not in get_roster(node, channel)["members"],
            f"{node.name} lacks the appointment or the removal",
        )
    post_text(successor, channel, "secret")

    # The removed member has missed the revocation, so it links with the stolen device and relays the addition.
    for node in fleet:
        node.stop_process()
    start_connected([member, administrator])
    expected_version = get_roster(administrator, channel)["version"]
    wait_for_condition(lambda: get_roster(member, channel)["version"] == expected_version, "the addition has not reached the member")
    administrator.stop_process()
    start_all(fleet)
    connect_nodes([*fleet, member])
    wait_for_count(member, channel, 1)
    poll_condition(lambda: read_history(member, channel), READ_TIMEOUT_S)
    texts = [message["text"] for message in read_history(member, channel)]
    is_member = member.id in get_roster(successor, channel)["members"]
    summary = f"is_member={is_member} in the successor's roster; the removed member reads {texts}"
    require_promise(not is_member and not texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_repeated_appointment_accepts_readmission))

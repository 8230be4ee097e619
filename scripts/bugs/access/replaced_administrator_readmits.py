#!/usr/bin/env python3
"""A replaced administrator adds a member that it had removed, and that member reads what was posted after the appointment.

Kind: secrecy
Trigger: plain use
Promise: K4, K6, docs/private-channels.md ("A replaced administrator can add nobody"; "a removal that the copy lacks stays in force")
Got: The appointment's copy lacks a removal, which stays in force on every connected device. The replaced administrator's device,
    a stolen one for example, then runs add-member offline and connects. Every roster has the removed member again, and it reads
    the successor's saved post. The control run appoints on a node that has the removal.
Cause: A signer has one member statement for each device, so the late addition replaces the removal. ChannelRoster.inheritEntry
    then accepts the earlier term's addition, because the appointment lists the device.
Fix: Treat an earlier term's addition that lists a removal id as a removal unless the appointment's copy had that addition, or
    let the successor sign each inherited removal.
"""

import sys

from access_support import add_devices, appoint_after_absence, connect_nodes, poll_condition, require_promise, run_bug, wait_until_confirmed
from audit_client import create_private_channel, get_roster, post_text, read_history, set_membership, wait_for_condition, wait_for_count
from cluster import require_condition
from netlab import Lab, start_connected


def run_replaced_administrator_readmits(lab: Lab) -> str:
    second_contact = lab.add_contact("second-contact", channels=())
    contact, administrator, successor, member, other = add_devices(lab, "contact", "administrator", "successor", "member", "other")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [successor, member, other])
    wait_until_confirmed(successor, channel, [administrator, member, other])
    second_contact.set_online(False)
    successor.set_online(False)
    connect_nodes([contact, administrator, member, other])
    set_membership(administrator, channel, member, False)
    wait_for_condition(lambda: member.id not in get_roster(other, channel)["members"], "the removal has not spread")
    administrator.set_online(False)

    result = appoint_after_absence(lab, channel, successor, second_contact, [contact, member, other])
    require_condition(result.returncode == 0, f"set-administrator exited with code {result.returncode}: {result.stdout}")
    for node in (successor, member, other):
        wait_for_condition(
            lambda: get_roster(node, channel)["administrator"] == successor.id and member.id not in get_roster(node, channel)["members"],
            f"{node.name} lacks the appointment or the removal",
        )
    post_text(successor, channel, "secret")
    wait_for_count(member, channel, 1)
    require_condition(not read_history(member, channel), "the removed member reads the post before the addition")

    set_membership(administrator, channel, member, True)
    connect_nodes(lab.nodes)
    wait_for_count(administrator, channel, 1)
    poll_condition(lambda: read_history(member, channel), 15)
    texts = [message["text"] for message in read_history(member, channel)]
    is_member = member.id in get_roster(successor, channel)["members"]
    summary = f"is_member={is_member} in the successor's roster; the removed member reads {texts}"
    require_promise(not is_member and not texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_replaced_administrator_readmits))

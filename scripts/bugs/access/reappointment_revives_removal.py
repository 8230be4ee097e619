#!/usr/bin/env python3
"""The authority hands a channel back to its first administrator; a member that the interim administrator readmitted is removed again.

Kind: wrong answer
Trigger: plain use
Promise: K5, K12, K2
Got: While the administrator is offline, the authority appoints a successor, and the administrator removes a member. That removal
    takes effect, as documented, and the successor runs add-member. set-administrator for the first administrator, on a
    caught-up node, then prints the member under "members kept" and exits with 0. The member has access=removed, and does not
    read the next saved post. c5910364 keeps the member.
Cause: ChannelRoster.Entry.selectLater orders changes by min(signer's latest term, version). After the reappointment the old
    removal ranks by its version, which is above the successor's term, and the successor's later addition by that term.
Fix: Rank a change by the term in which it was signed, or let an appointment's copy end each removal that its roster had seen.
"""

import sys

from access_support import (
    add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, run_with_authority, wait_for_texts,
    wait_until_confirmed,
)
from audit_client import create_private_channel, get_roster, post_text, read_texts, set_membership, wait_for_condition, wait_for_count
from cluster import require_condition
from netlab import IS_CONTROL, Lab, LabNode, start_connected


def run_reappointment_revives_removal(lab: Lab) -> str:
    _, administrator, successor, member = add_devices(lab, "contact", "administrator", "successor", "member")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [successor, member])
    wait_until_confirmed(administrator, channel, [successor, member])
    post_text(administrator, channel, "first")

    def appoint_node(node: LabNode) -> str:
        result = run_with_authority(lab, node, "channel", "set-administrator", channel, node.id)
        require_condition(result.returncode == 0, result.stdout)
        return result.stdout

    administrator.set_online(False)
    # The control run removes the member before the appointment.
    if IS_CONTROL:
        set_membership(administrator, channel, member, False)
    appoint_node(successor)
    if not IS_CONTROL:
        set_membership(administrator, channel, member, False)
    connect_nodes(lab.nodes)
    wait_for_condition(lambda: get_roster(administrator, channel)["administrator"] == successor.id, "the appointment has not arrived")
    poll_condition(lambda: member.id not in get_roster(successor, channel)["members"], 5)
    set_membership(successor, channel, member, True)
    post_text(successor, channel, "readmitted")
    wait_for_texts(member, channel, ["first", "readmitted"])
    wait_until_confirmed(administrator, channel, [successor, member])

    is_kept = member.id in appoint_node(administrator)
    post_text(administrator, channel, "reappointed")
    wait_for_count(member, channel, 3)
    is_delivered = poll_condition(lambda: "reappointed" in read_texts(member, channel), 20)
    summary = f"printed as kept: {is_kept}; the member reads {read_texts(member, channel)}, {describe_channel(member, channel)}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_reappointment_revives_removal))

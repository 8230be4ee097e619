#!/usr/bin/env python3
"""An earlier appointment spreads after a later one; a saved post then stays unreadable for its appointee and for every new member.

Kind: hang
Trigger: plain use
Promise: K2, K5, K9 (`awaiting_key` lasts "until a member with the key is online")
Got: The authority appoints a device that is offline, and then another. The first administrator, which knows of neither, removes
    the first appointee, and the second appointee saves a post. When the first appointee returns, every roster has it as a member
    again. It and a member that is added later stay at awaiting_key with every device online, and their streams deliver nothing.
    The control run omits the first appointment.
Cause: The appointment's entry outranks the removal in ChannelRoster.Entry.selectLater, but has a lower version, so
    Entry.isLaterThan does not end the exclusion in the post's epoch. KeyRing then treats that epoch as not shareable permanently.
Fix: Make selectLater and isLaterThan agree: a removal that a later term has inherited stays in force until an addition in that term.
"""

import sys

from access_support import (
    add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, run_with_authority, wait_until_confirmed,
)
from audit_client import (
    create_private_channel, follow_channel, get_roster, post_text, read_texts, set_membership, wait_for_condition, wait_for_count,
)
from cluster import require_condition
from netlab import IS_CONTROL, Lab, LabNode, start_connected


def appoint_device(lab: Lab, node: LabNode, channel: str) -> None:
    result = run_with_authority(lab, node, "channel", "set-administrator", channel, node.id)
    require_condition(result.returncode == 0, f"set-administrator exited with code {result.returncode}: {result.stdout}")


def run_late_appointment_withholds_key(lab: Lab) -> str:
    contact, creator, first, second, newcomer = add_devices(lab, "contact", "creator", "first", "second", "newcomer")
    start_connected(lab.nodes)
    channel = create_private_channel(creator, "hr", [first, second])
    for node in (first, second):
        wait_until_confirmed(node, channel, [creator, first, second])
    creator.set_online(False)
    first.set_online(False)
    if not IS_CONTROL:
        appoint_device(lab, first, channel)
    appoint_device(lab, second, channel)
    set_membership(creator, channel, first, False)
    connect_nodes([contact, creator, second, newcomer])
    wait_for_condition(lambda: first.id not in get_roster(second, channel)["members"], "the removal has not spread")
    post_text(second, channel, "saved")

    connect_nodes(lab.nodes)
    wait_for_count(first, channel, 1)
    wait_for_condition(lambda: get_roster(first, channel)["administrator"] == second.id, "the later appointment has not spread")
    set_membership(second, channel, newcomer, True)
    follow_channel(newcomer, channel)
    post_text(second, channel, "later")
    wait_for_count(newcomer, channel, 2)
    is_delivered = poll_condition(lambda: read_texts(newcomer, channel) == ["saved", "later"], 60)
    summary = (
        f"the new member reads {read_texts(newcomer, channel)}, {describe_channel(newcomer, channel)}; "
        f"the removed device reads {read_texts(first, channel)}, {describe_channel(first, channel)}"
    )
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_late_appointment_withholds_key))

#!/usr/bin/env python3
"""A revoked administrator adds a device; the members refuse the addition, but deliver that device's posts.

Kind: wrong answer
Trigger: plain use
Promise: K8, K10, K20 (streams skip a message of a device that was never a member)
Got: The device knows of the revocation and has the members' attestations. Its post gets 200, and the member's stream delivers it.
    The control run omits the addition, and the post gets 403.
Cause: ChannelRoster.omitUnattestedMembers keeps the device listed, like a former member, and PrivateReader.openPost delivers the posts of
    each listed author. The device accepts its own attestation, so unlike a former member it never stops posting.
Fix: Treat the author of a void addition as unlisted until an attestation or an appointment lists it.
"""

import sys
import time

from access_support import add_devices, connect_nodes, poll_condition, require_promise, run_bug, send_post, set_online, wait_until_confirmed
from audit_client import create_private_channel, follow_channel, get_roster, read_texts, run_authority_command, set_membership, wait_for_condition
from netlab import IS_CONTROL, Lab, start_all, start_connected

DELIVERY_TIMEOUT_S = 15


def run_void_addition_delivers_posts(lab: Lab) -> str:
    second_contact = lab.add_contact("second-contact", channels=())
    contact, administrator, member, intruder = add_devices(lab, "contact", "administrator", "member", "intruder")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member])
    wait_until_confirmed(administrator, channel, [member])
    partitioned_nodes, others = [second_contact, administrator, intruder], [contact, member]
    set_online(partitioned_nodes, False)
    connect_nodes(others)
    run_authority_command(lab, member, "device", "revoke", administrator.id)

    for node in others:
        node.stop_process()
    connect_nodes(partitioned_nodes)
    if not IS_CONTROL:
        set_membership(administrator, channel, intruder, True)
    follow_channel(intruder, channel)
    expected_version = get_roster(administrator, channel)["version"]
    wait_for_condition(lambda: get_roster(intruder, channel)["version"] == expected_version, "the roster has not arrived")
    administrator.set_online(False)
    start_all(others)
    connect_nodes([*others, second_contact, intruder])
    wait_for_condition(lambda: get_roster(member, channel)["version"] == expected_version, "the addition has not spread")
    time.sleep(5)  # The device receives the member's attestation.

    status = send_post(intruder, channel, "injected").status
    is_delivered = poll_condition(lambda: read_texts(member, channel), DELIVERY_TIMEOUT_S)
    is_member = intruder.id in get_roster(member, channel)["members"]
    summary = f"is_member={is_member}; the device's post got {status}, and the member reads {read_texts(member, channel)}"
    require_promise(not is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_void_addition_delivers_posts))

#!/usr/bin/env python3
"""A member unfollows, loses store/ and follows after the administrator's revocation; it accepts a device that this one adds later.

Kind: secrecy
Trigger: ordinary fault
Promise: K1, K6, K20 (a member accepts only the additions that it had before it learned of the revocation)
Got: The member's roster has the device, which reads ['secret']. The control run keeps store/.
Cause: The constructor of PrivateChannel attests before publishChanges has restored the roster from identity/private-channels/, so the
    attestation is empty, and it is never signed again. Without an own attestation, Attestations.findAttestedMembers takes the only
    chain, which is the added device's own.
Fix: Restore the file's statements before attesting. Do not let a device's own attestation be the only evidence for its addition.
"""

import sys

from access_support import add_devices, connect_nodes, poll_condition, require_promise, run_bug, run_with_authority, set_online, wait_until_confirmed
from audit_client import (
    create_private_channel, follow_channel, get_channel_path, get_roster, post_text, read_history, run_authority_command, set_membership,
    wait_for_condition, wait_for_count,
)
from netlab import IS_CONTROL, Lab, start_all, start_connected

LEAK_TIMEOUT_S = 15


def run_lost_store_attests_nothing(lab: Lab) -> str:
    second_contact = lab.add_contact("second-contact", channels=())
    contact, administrator, member, intruder = add_devices(lab, "contact", "administrator", "member", "intruder")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member])
    wait_until_confirmed(administrator, channel, [member])
    partitioned_nodes, others = [second_contact, administrator, intruder], [contact, member]
    set_online(partitioned_nodes, False)
    connect_nodes(others)
    member.call_api("DELETE", get_channel_path(channel))
    member.stop_process()
    if not IS_CONTROL:
        member.erase_store()
    run_with_authority(lab, contact, "device", "revoke", administrator.id)  # No neighbor confirms it yet.
    member.start_process()
    connect_nodes(others)
    run_authority_command(lab, contact, "device", "revoke", administrator.id)
    follow_channel(member, channel)
    wait_for_condition(lambda: get_roster(member, channel)["members"] == [member.id], "the member has not restored its roster")

    for node in others:
        node.stop_process()
    connect_nodes(partitioned_nodes)
    set_membership(administrator, channel, intruder, True)
    follow_channel(intruder, channel)
    expected_version = get_roster(administrator, channel)["version"]
    wait_for_condition(lambda: get_roster(intruder, channel)["version"] == expected_version, "the roster has not arrived")
    administrator.set_online(False)
    start_all(others)
    connect_nodes([*others, second_contact, intruder])
    wait_for_condition(lambda: get_roster(member, channel)["version"] == expected_version, "the addition has not spread")
    post_text(member, channel, "secret")
    wait_for_count(intruder, channel, 1)

    has_leaked = poll_condition(lambda: read_history(intruder, channel), LEAK_TIMEOUT_S)
    is_member = intruder.id in get_roster(member, channel)["members"]
    summary = f"is_member={is_member}; the device reads {[message['text'] for message in read_history(intruder, channel)]}"
    require_promise(not has_leaked and not is_member, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_lost_store_attests_nothing))

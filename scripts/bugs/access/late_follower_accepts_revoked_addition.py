#!/usr/bin/env python3
"""A member first follows after the administrator's revocation; it accepts a device that the revoked administrator adds later still.

Kind: secrecy
Trigger: plain use
Promise: K1, K6, K20 (a member accepts only the additions that it, or a member which it accepts, had before the revocation)
Got: The member had the revocation and a complete roster without the device. Its roster then has the device, which reads ['secret'].
    In the control run the member follows before the revocation.
Cause: A device without a roster signs an empty attestation, and never another. Attestations.findAttestedMembers then takes the only chain,
    which is the added device's own; without any attestation it accepts every addition.
Fix: Attest the roster of the first complete comparison, and accept no later addition on the word of the added device alone.
"""

import sys
import time

from access_support import add_devices, connect_nodes, poll_condition, require_promise, run_bug, set_online, wait_for_texts
from audit_client import (
    create_private_channel, follow_channel, get_roster, post_text, read_history, run_authority_command, set_membership, wait_for_condition,
    wait_for_count,
)
from netlab import IS_CONTROL, Lab, start_all, start_connected

LEAK_TIMEOUT_S = 15


def run_late_follower_accepts_revoked_addition(lab: Lab) -> str:
    second_contact = lab.add_contact("second-contact", channels=())
    contact, administrator, member, intruder, holder = add_devices(lab, "contact", "administrator", "member", "intruder", "holder")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [])
    post_text(administrator, channel, "first")
    set_membership(administrator, channel, member, True)
    time.sleep(5)  # The holders receive the addition.
    if IS_CONTROL:
        follow_channel(member, channel)
        wait_for_texts(member, channel, ["first"])
    partitioned_nodes, others = [second_contact, administrator, intruder], [contact, member, holder]
    set_online(partitioned_nodes, False)
    connect_nodes(others)
    run_authority_command(lab, member, "device", "revoke", administrator.id)
    follow_channel(member, channel)
    wait_for_texts(member, channel, ["first"])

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
    wait_for_count(intruder, channel, 2)

    def read_intruder_texts() -> list[str]:
        return [message["text"] for message in read_history(intruder, channel)]

    has_leaked = poll_condition(lambda: "secret" in read_intruder_texts(), LEAK_TIMEOUT_S)
    is_member = intruder.id in get_roster(member, channel)["members"]
    summary = f"is_member={is_member}; the device reads {read_intruder_texts()}"
    require_promise(not has_leaked and not is_member, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_late_follower_accepts_revoked_addition))

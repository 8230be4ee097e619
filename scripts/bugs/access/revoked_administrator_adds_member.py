#!/usr/bin/env python3
"""A revoked administrator adds a device through a contact that has missed the revocation; that device reads later posts.

Kind: secrecy
Trigger: plain use
Promise: K1, K6, K20
Got: The member's roster has the device, which reads ['secret']. The control run omits the addition.
Cause: ChannelRoster counted each change of the present administrator, even one that arrived after its revocation.
Fix: Such an addition counts only if a member attests that it had it before the revocation.
"""

import sys

from access_support import (
    add_devices, connect_nodes, poll_condition, require_promise, run_bug, run_with_authority, set_online, wait_until_confirmed,
)
from audit_client import (
    create_private_channel, follow_channel, get_roster, post_text, read_history, set_membership, wait_for_condition, wait_for_count,
)
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_connected

LEAK_TIMEOUT_S = 15


def run_revoked_administrator_adds_member(lab: Lab) -> str:
    second_contact = lab.add_contact("second-contact", channels=())
    contact, administrator, member, other, intruder = add_devices(lab, "contact", "administrator", "member", "other", "intruder")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member, other])
    wait_until_confirmed(member, channel, [administrator, other])
    island, others = [second_contact, administrator, intruder], [contact, member, other]
    set_online(island, False)
    connect_nodes(others)
    result = run_with_authority(lab, member, "device", "revoke", administrator.id)
    require_condition(result.returncode == 0, f"device revoke exited with code {result.returncode}: {result.stdout}")
    wait_for_condition(lambda: administrator.id not in get_roster(other, channel)["members"], "the revocation has not spread")

    for node in others:
        node.stop_process()
    connect_nodes(island)
    if not IS_CONTROL:
        set_membership(administrator, channel, intruder, True)
    follow_channel(intruder, channel)
    expected_version = get_roster(administrator, channel)["version"]
    wait_for_condition(lambda: get_roster(intruder, channel)["version"] == expected_version, "the roster has not arrived")
    administrator.set_online(False)
    for node in others:
        node.start_process()
    connect_nodes([*others, second_contact, intruder])
    wait_for_condition(lambda: get_roster(member, channel)["version"] == expected_version, "the addition has not spread")
    post_text(member, channel, "secret")
    wait_for_count(intruder, channel, 1)
    require_promise(poll_condition(lambda: read_history(other, channel), LEAK_TIMEOUT_S), "the other member cannot read the post")

    has_leaked = poll_condition(lambda: read_history(intruder, channel), LEAK_TIMEOUT_S)
    is_member = intruder.id in get_roster(member, channel)["members"]
    summary = f"is_member={is_member}; the device reads {[message['text'] for message in read_history(intruder, channel)]}"
    require_promise(not has_leaked and not is_member, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_revoked_administrator_adds_member))

#!/usr/bin/env python3
"""An operator with a read-only authority repeats a revocation at a site that has missed it; a device added after the first reads later posts.

Kind: secrecy
Trigger: ordinary fault
Promise: K1, K6, K20
Got: Every member had the revocation before the addition was signed. The members accept the device, which reads ['secret'].
    The control run has a writable authority directory.
Cause: Since 77bbfdb0, `device revoke` attests its node's additions unless that node or the authority's directory has the revocation.
    A read-only directory records none, and its exit code 1 invites the repetition. An older copy of the directory records none either.
Fix: Attest only if the directory can record the revocation, and print the attested members.
"""

import subprocess
import sys

from access_support import add_devices, connect_nodes, poll_condition, require_promise, run_bug, set_online, wait_until_confirmed
from audit_client import (
    create_private_channel, follow_channel, get_roster, post_text, read_history, set_membership, wait_for_condition, wait_for_count,
)
from netlab import IS_CONTROL, Lab, LabNode, start_connected

LEAK_TIMEOUT_S = 15


def revoke_device(lab: Lab, node: LabNode, device: LabNode, is_writable: bool) -> None:
    mount_point = lab.directory / "medium"
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mount", "--bind", "-o", "rw" if is_writable else "ro", str(lab.directory / "authority"), str(mount_point)], check=True)
    try:
        result = node.run_cli("device", "revoke", "--deployment", str(mount_point), "--data", str(node.data_directory), device.id)
    finally:
        subprocess.run(["umount", str(mount_point)], check=True)
    print(f"device revoke at {node.name} exited with code {result.returncode}: {result.stdout}")


def run_repeated_revocation_attests_addition(lab: Lab, is_repetition_writable: bool = IS_CONTROL) -> str:
    second_contact = lab.add_contact("second-contact", channels=())
    contact, administrator, member, other, intruder = add_devices(lab, "contact", "administrator", "member", "other", "intruder")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member, other])
    follow_channel(second_contact, channel)
    wait_until_confirmed(member, channel, [administrator, other])
    second_site, first_site = [second_contact, administrator, intruder], [contact, member, other]
    set_online(second_site, False)
    connect_nodes(first_site)
    revoke_device(lab, member, administrator, IS_CONTROL)
    wait_for_condition(lambda: administrator.id not in get_roster(other, channel)["members"], "the revocation has not spread")

    for node in first_site:
        node.stop_process()
    connect_nodes(second_site)
    set_membership(administrator, channel, intruder, True)
    follow_channel(intruder, channel)
    for node in (second_contact, intruder):
        wait_until_confirmed(node, channel, [intruder])
    expected_version = get_roster(administrator, channel)["version"]
    administrator.set_online(False)
    revoke_device(lab, second_contact, administrator, is_repetition_writable)
    for node in first_site:
        node.start_process()
    connect_nodes([*first_site, second_contact, intruder])
    wait_for_condition(lambda: get_roster(member, channel)["version"] == expected_version, "the addition has not spread")
    post_text(member, channel, "secret")
    wait_for_count(intruder, channel, 1)

    has_leaked = poll_condition(lambda: read_history(intruder, channel), LEAK_TIMEOUT_S)
    is_member = intruder.id in get_roster(member, channel)["members"]
    summary = f"is_member={is_member}; the device reads {[message['text'] for message in read_history(intruder, channel)]}"
    require_promise(not has_leaked and not is_member, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_repeated_revocation_attests_addition))

#!/usr/bin/env python3
"""A removed device returns after the administrator's revocation; set-administrator on a caught-up new laptop then removes every member.

Kind: wrong answer
Trigger: plain use
Promise: K4, K5, K12 (set-administrator on a node that is caught up keeps the members)
Got: Both members are online and agree on the roster, but the command prints "members kept: []". They then have access=removed, and
    nobody grants the successor the key of the saved post. In the control run the removed device is online for its removal.
Cause: Since e40f70d6, a device without an attestation takes the intersection of all chains (Attestations.findAttestedMembers).
    ChannelRoster.omitUnattestedMembers accepts any listed signer, so the stale attestation of a former member empties the intersection.
Fix: Ignore the attestation of a signer that the administrator has removed. A present member's stale attestation has the same effect.
"""

import sys
import time

from access_support import (
    add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, run_with_authority, wait_for_texts,
)
from audit_client import (
    create_private_channel, follow_channel, get_progress, post_text, read_texts, run_authority_command, set_membership, wait_for_condition,
    wait_for_count, wait_until_current,
)
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_connected

DELIVERY_TIMEOUT_S = 20


def run_former_member_empties_roster(lab: Lab) -> str:
    contact, administrator, former, successor, *members = add_devices(lab, "contact", "administrator", "former", "successor", "member0", "member1")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [former])
    former.set_online(IS_CONTROL)
    set_membership(administrator, channel, former, False)
    create_private_channel(administrator, "hr", members)
    post_text(administrator, channel, "first")
    for member in members:
        wait_for_texts(member, channel, ["first"])
    administrator.kill_process()
    run_authority_command(lab, contact, "device", "revoke", administrator.id)
    connect_nodes([contact, former, successor, *members])
    wait_for_condition(lambda: get_progress(former, channel)["access"] == "removed", "the removal has not arrived")

    follow_channel(successor, channel)
    wait_for_count(successor, channel, 1)
    time.sleep(3)
    wait_until_current(successor, channel)
    result = run_with_authority(lab, successor, "channel", "set-administrator", channel, successor.id)
    require_condition(result.returncode == 0, f"set-administrator exited with code {result.returncode}: {result.stdout}")
    kept_count = sum(member.id in result.stdout for member in members)
    is_delivered = poll_condition(lambda: read_texts(successor, channel) == ["first"], DELIVERY_TIMEOUT_S)
    summary = (
        f"{kept_count} of {len(members)} members kept; a member has {describe_channel(members[0], channel)};"
        f" the successor reads {read_texts(successor, channel)}, {describe_channel(successor, channel)}"
    )
    require_promise(kept_count == len(members) and is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_former_member_empties_roster))

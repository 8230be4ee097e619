#!/usr/bin/env python3
"""A member whose clock is five minutes slow returns after the administrator's revocation; every member then drops a device that the authority has attested.

Kind: wrong answer
Trigger: ordinary fault
Promise: K2, K4, K5, O25, O26
Got: The added device reports access=removed, its post gets 403, and it cannot read a saved post of a member whose clock is
    right. The control run has no wrong clock. A build before 43787e9a passes.
Cause: AttestedAdditions.coversAddition compares a member's wall time with the authority's. The slow member's attestation seems
    to precede the only revocation, and Attestations.isOmittedBefore then voids the authority's attestation on every member.
Fix: Order the attestations without a member's clock, for example by the authority's time of the revocation that the member has.
"""

import sys

from access_support import (
    READ_TIMEOUT_S, add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, send_post, set_online,
    wait_for_texts, wait_until_confirmed,
)
from audit_client import (
    create_private_channel, follow_channel, get_roster, post_text, read_texts, run_authority_command, set_clock_offset, set_membership,
    wait_for_count,
)
from netlab import IS_CONTROL, Lab, start_connected

CLOCK_OFFSET_S = -300
ATTESTATION_TIMEOUT_S = 5


def run_slow_clock(lab: Lab) -> str:
    contact, administrator, slow, author, added, holder = add_devices(lab, "contact", "administrator", "slow", "author", "added", "holder")
    set_clock_offset(slow, 0 if IS_CONTROL else CLOCK_OFFSET_S)
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [slow, author])
    wait_until_confirmed(administrator, channel, [slow, author])
    for node in (slow, author):
        wait_until_confirmed(node, channel, [slow, author])
    set_online([slow, author], False)
    set_membership(administrator, channel, added, True)
    follow_channel(added, channel)
    wait_until_confirmed(administrator, channel, [added])
    post_text(administrator, channel, "first")
    wait_for_texts(added, channel, ["first"])
    administrator.kill_process()
    run_authority_command(lab, added, "device", "revoke", administrator.id)

    connect_nodes([contact, author, added, holder])
    wait_for_count(author, channel, 1)
    post_text(author, channel, "second")
    wait_for_texts(added, channel, ["second"])
    connect_nodes([contact, author, added, holder, slow])
    wait_for_count(slow, channel, 2)
    poll_condition(lambda: added.id not in get_roster(author, channel)["members"], ATTESTATION_TIMEOUT_S)
    post_text(author, channel, "third")
    is_delivered = poll_condition(lambda: "third" in read_texts(added, channel), READ_TIMEOUT_S)
    status = send_post(added, channel, "fourth").status
    summary = (
        f"the added member's post got {status}, and it reads {read_texts(added, channel)}, {describe_channel(added, channel)};"
        f" in the roster of the author, whose clock is right, is_member={added.id in get_roster(author, channel)['members']}"
    )
    require_promise(status == 200 and is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_slow_clock))

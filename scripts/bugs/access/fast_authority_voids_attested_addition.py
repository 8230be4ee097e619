#!/usr/bin/env python3
"""An administrator is revoked from a laptop whose clock is five minutes fast; a returning member then drops a device that the authority has attested.

Kind: wrong answer
Trigger: ordinary fault
Promise: K2, K4, K5, O25, O26
Got: The returning member's roster lacks the added device, which reports access=awaiting_key and cannot read that member's saved post.
Cause: AttestedAdditions.coversAddition compares a member's time with the authority's. NetworkClock.getLatestTimeMillis covers the fast
    clock only if that laptop is a neighbor of the returning member, whose attestation otherwise seems to precede the only revocation.
Fix: Order the attestations without comparing two devices' clocks.
"""

import os
import sys
import time
from unittest.mock import patch

from access_support import (
    READ_TIMEOUT_S, add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, send_post, set_online,
    wait_for_texts, wait_until_confirmed,
)
from audit_client import (
    create_private_channel, follow_channel, get_roster, post_text, read_texts, run_authority_command, set_clock_offset, set_membership,
    wait_for_count,
)
from netlab import IS_CONTROL, Lab, start_connected

CLOCK_OFFSET_S = 300
ATTESTATION_TIMEOUT_S = 5


def run_fast_authority(lab: Lab) -> str:
    contact, administrator, operator, author, added, holder = add_devices(lab, "contact", "administrator", "operator", "author", "added", "holder")
    set_clock_offset(operator, 0 if IS_CONTROL else CLOCK_OFFSET_S)
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [author])
    for node in (administrator, author):
        wait_until_confirmed(node, channel, [author])
    author.stop_process()  # A process keeps the clock samples of its earlier neighbors.
    for node in (added, operator):
        set_membership(administrator, channel, node, True)
        follow_channel(node, channel)
    wait_until_confirmed(administrator, channel, [added, operator])
    post_text(administrator, channel, "first")
    for node in (added, operator):
        wait_for_texts(node, channel, ["first"])
    administrator.kill_process()
    with patch.dict(os.environ, [assignment.split("=", 1) for assignment in operator.command_prefix[1:]]):
        run_authority_command(lab, operator, "device", "revoke", administrator.id)
    time.sleep(ATTESTATION_TIMEOUT_S)
    set_online([operator], False)

    author.start_process()
    connect_nodes([contact, author, added, holder])
    wait_for_count(author, channel, 1)
    poll_condition(lambda: added.id not in get_roster(author, channel)["members"], ATTESTATION_TIMEOUT_S)
    post_text(author, channel, "second")
    is_delivered = poll_condition(lambda: "second" in read_texts(added, channel), READ_TIMEOUT_S)
    status = send_post(added, channel, "third").status
    summary = (
        f"the added member's post got {status}, and it reads {read_texts(added, channel)}, {describe_channel(added, channel)};"
        f" in the roster of the author, is_member={added.id in get_roster(author, channel)['members']}"
    )
    require_promise(status == 200 and is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_fast_authority))

#!/usr/bin/env python3
"""The creator of a private channel is lost, and the only member with a grant is retired within 10 s of its first follow; the remaining
member cannot read the saved post.

Kind: loss
Trigger: rare fault
Promise: K2, and docs/replication.md: a retiring device "waits until a holder is a member with its keys, or every member has a grant"
Got: `retire` exits with 0, and the remaining member stays at awaiting_key. In the control run the retiring member first reads the post.
Cause, by reading: KeyRing.findUngrantedHeads covers only decrypted keys, so PrivateChannel.areKeysShared is true during a
    CredentialGrantDelay.
Fix: Return false from areKeysShared while a grant to the own credential is delayed.
"""

import sys
import time

from audit_client import (
    add_without_credential, create_private_channel,
    follow_channel, get_progress, get_roster, post_text, set_membership, wait_for_condition, wait_for_count,
)
from cluster import CATCH_UP_TIMEOUT_S
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts


def run_scenario(lab: Lab) -> str:
    creator, retiring_member, carrier, *_ = [lab.add_contact(f"member{index}", channels=()) for index in range(5)]
    start_connected(lab.nodes)
    reader = lab.add_private_node("reader", channels=())
    reader.host.add_filter("output", 'oifname != "lo" drop')  # No device has its credential, so it gets no grant.
    reader.start_process()
    channel = create_private_channel(creator, "leads", [])
    follow_channel(carrier, channel)
    post_text(creator, channel, "first")
    add_without_credential(lab, creator, channel, reader)
    set_membership(creator, channel, retiring_member, True)
    wait_for_condition(lambda: reader.id in get_roster(carrier, channel)["members"], "the additions have not spread")
    time.sleep(2)
    creator.stop_process()

    follow_channel(retiring_member, channel)
    wait_for_count(retiring_member, channel, 1)
    if IS_CONTROL:
        wait_for_condition(lambda: try_read_texts(retiring_member, channel), "the retiring member lacks the key")
    exit_code = run_cli(retiring_member, "retire", "--timeout-s", "15").returncode
    if exit_code == 0:
        retiring_member.stop_process()
    reader.host.clear_filters()
    follow_channel(reader, channel)
    is_delivered = poll_condition(lambda: try_read_texts(reader, channel), CATCH_UP_TIMEOUT_S)
    summary = f"retire exited with {exit_code}; is_delivered={is_delivered}, access={get_progress(reader, channel)['access']}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

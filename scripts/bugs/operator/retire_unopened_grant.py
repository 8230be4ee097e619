#!/usr/bin/env python3
"""The creator of a private channel is lost, and the only member with a grant, which holds the log but has never followed, is retired;
the remaining member cannot read the saved post.

Kind: loss
Trigger: rare fault
Promise: K2, and docs/operations.md: "If a member of a private channel has never followed it, another member must be online, or that one
    must follow or be removed."
Got: `retire` exits with 0, and the remaining member stays at awaiting_key. In the control run the retiring member first follows, and
    `retire` exits with 1.
Cause, by reading: PrivateChannels.areKeysShared is true for every channel whose name the device does not know, although the statements
    that it carries list it as a member and have a grant to its credential.
Fix: Confirm no log whose statements have a grant to this device while another member has none and no holder is a member with the keys.
"""

import sys
import time

from audit_client import (
    add_without_credential, create_private_channel,
    follow_channel, get_progress, get_roster, post_text, set_membership, wait_for_condition,
)
from cluster import CATCH_UP_TIMEOUT_S
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts


def run_scenario(lab: Lab) -> str:
    creator, retiring_member, carrier, _ = [lab.add_contact(f"member{index}", channels=()) for index in range(4)]
    start_connected(lab.nodes)
    reader = lab.add_private_node("reader", channels=())
    reader.host.add_filter("output", 'oifname != "lo" drop')  # No device has its credential, so it gets no grant.
    reader.start_process()
    channel = create_private_channel(creator, "leads", [])
    follow_channel(carrier, channel)
    post_text(creator, channel, "first")  # With four devices online, retiring_member is one of its holders.
    add_without_credential(lab, creator, channel, reader)
    set_membership(creator, channel, retiring_member, True)
    wait_for_condition(lambda: reader.id in get_roster(carrier, channel)["members"], "the additions have not spread")
    lab.add_contact("replacement", channels=()).start_process()
    time.sleep(2)
    creator.stop_process()

    if IS_CONTROL:
        follow_channel(retiring_member, channel)
        wait_for_condition(lambda: try_read_texts(retiring_member, channel), "the retiring member lacks the key")
    exit_code = run_cli(retiring_member, "retire", "--timeout-s", "30").returncode
    if exit_code == 0:
        retiring_member.stop_process()
    else:
        follow_channel(retiring_member, channel)
    reader.host.clear_filters()
    follow_channel(reader, channel)
    is_delivered = poll_condition(lambda: try_read_texts(reader, channel), CATCH_UP_TIMEOUT_S)
    summary = f"retire exited with {exit_code}; is_delivered={is_delivered}, access={get_progress(reader, channel)['access']}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

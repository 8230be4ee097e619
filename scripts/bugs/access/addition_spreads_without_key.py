#!/usr/bin/env python3
"""A sole member adds a device just after it has reconnected, and is lost 4 s later; nobody can read its saved post.

Kind: loss
Trigger: ordinary fault
Promise: K2, K5 (a sole member's add-member grants the key of its saved posts)
Got: The added member follows, has its addition and the ciphertext, and stays at awaiting_key. The control run omits the reconnection.
Cause: Since e40f70d6, UncheckedAdditions delays the grant until a roster check, which takes 8 s after each start, outage or suspension.
    The addition spreads at once, and neither add-member nor the roster shows that the grant is outstanding.
Fix: Let add-member or the post's state report the outstanding grant, or grant at once if the channel has never had another member.
"""

import sys
import time

from access_support import (
    READ_TIMEOUT_S, add_devices, connect_nodes, describe_channel, get_post_state, poll_condition, require_promise, run_bug,
    wait_until_confirmed,
)
from audit_client import create_private_channel, follow_channel, post_text, read_texts, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected

CONNECTION_DURATION_S = 4


def run_addition_spreads_without_key(lab: Lab) -> str:
    _, administrator, member, *_ = add_devices(lab, "contact", "administrator", "member", "holder0", "holder1")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [])
    message_id = post_text(administrator, channel, "first")
    follow_channel(member, channel)
    wait_for_count(member, channel, 1)
    administrator.set_online(IS_CONTROL)
    time.sleep(3)
    connect_nodes(lab.nodes)
    set_membership(administrator, channel, member, True)
    time.sleep(CONNECTION_DURATION_S)
    for node in (administrator, member):
        wait_until_confirmed(node, channel, [member])
    state = get_post_state(administrator, channel, message_id)
    administrator.stop_process()

    is_delivered = poll_condition(lambda: read_texts(member, channel) == ["first"], READ_TIMEOUT_S)
    summary = f"the post was {state}; the member reads {read_texts(member, channel)}, {describe_channel(member, channel)}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_addition_spreads_without_key))

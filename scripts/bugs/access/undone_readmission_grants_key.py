#!/usr/bin/env python3
"""An offline administrator adds a former member and removes it again; that device reads a post from after its first removal.

Kind: secrecy
Trigger: plain use
Promise: K1, K6 (no other device has seen the second addition)
Got: The device has access=removed and reads ['secret']. The control run omits the addition.
Cause: The administrator has the former member's public key, and signed a grant during add-member. The grant spread later.
Fix: The administrator grants nothing to an added device before a roster check.
"""

import sys

from access_support import add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, wait_until_confirmed
from audit_client import create_private_channel, post_text, read_history, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected

LEAK_TIMEOUT_S = 20


def run_undone_readmission_grants_key(lab: Lab) -> str:
    _, administrator, member, former = add_devices(lab, "contact", "administrator", "member", "former")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member, former])
    wait_until_confirmed(administrator, channel, [member, former])
    set_membership(administrator, channel, former, False)
    post_text(administrator, channel, "secret")
    wait_for_count(former, channel, 1)
    administrator.set_online(False)
    set_membership(administrator, channel, former, not IS_CONTROL)
    set_membership(administrator, channel, former, False)
    connect_nodes(lab.nodes)

    has_leaked = poll_condition(lambda: read_history(former, channel), LEAK_TIMEOUT_S)
    summary = f"the device reads {[message['text'] for message in read_history(former, channel)]}, {describe_channel(former, channel)}"
    require_promise(not has_leaked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_undone_readmission_grants_key))

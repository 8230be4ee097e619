#!/usr/bin/env python3
"""An offline sole member adds a device by mistake and removes it at once; that device follows later, as a removed one, and reads the whole history.

Kind: secrecy
Trigger: plain use
Promise: K1, K6 (a removed device keeps only "what it could read"; this one never followed, and no peer saw it as a member)
Got: the device has access=removed and reads ['secret']. On c5910364 it reads nothing.
Cause: since b7ddf003, PrivateChannel.publishCredentialGrants signs a grant for the added device's credential during add-member.
The statement is permanent, so it spreads after the removal too, and KeyVault opens it whatever the roster says of the recipient.
Fix: sign the grant only once the device is connected, and let a removal replace an own credential grant by an empty one (one key
for each recipient, with a version). At the least, document that add-member cannot be undone for earlier posts.
"""

import sys

from access_support import add_devices, describe_channel, poll_condition, require_promise, run_bug
from audit_client import create_private_channel, follow_channel, post_text, read_texts, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected

LEAK_TIMEOUT_S = 15


def run_undone_addition_grants_history(lab: Lab) -> str:
    """--control adds and removes another device."""
    _, administrator, outsider, other = add_devices(lab, "contact", "administrator", "outsider", "other")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [])
    post_text(administrator, channel, "secret")
    administrator.set_online(False)
    for is_member in (True, False):
        set_membership(administrator, channel, other if IS_CONTROL else outsider, is_member)
    administrator.set_online(True)
    wait_until_connected(lab.nodes)

    follow_channel(outsider, channel)
    wait_for_count(outsider, channel, 1)
    has_leaked = poll_condition(lambda: read_texts(outsider, channel), LEAK_TIMEOUT_S)
    summary = f"the device reads {read_texts(outsider, channel)}, {describe_channel(outsider, channel)}"
    require_promise(not has_leaked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_undone_addition_grants_history))

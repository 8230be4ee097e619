#!/usr/bin/env python3
"""A sole member adds a device offline, and removes it 3 s after connecting, before a roster check; that device reads the whole history.

Kind: secrecy
Trigger: plain use
Promise: K1 (before a roster check, "`remove-member` undoes the addition without a disclosure, unless another member has received it")
Got: The device, which follows the channel already, has access=removed and reads ['secret']. The control run removes it while offline.
Cause: Since 204ea620, PrivateChannel.publishCredentialGrants waits for no roster check, and a follower opens the grant before its withdrawal.
Fix: The recipient decrypts a grant to its credential only after 10 s (CredentialGrantDelay).
"""

import sys
import time

from access_support import add_devices, describe_channel, poll_condition, require_promise, run_bug
from audit_client import create_private_channel, follow_channel, post_text, read_texts, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected

LEAK_TIMEOUT_S = 15


def run_unchecked_addition_grants_follower(lab: Lab) -> str:
    _, administrator, outsider, _ = add_devices(lab, "contact", "administrator", "outsider", "other")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [])
    post_text(administrator, channel, "secret")
    follow_channel(outsider, channel)
    wait_for_count(outsider, channel, 1)
    administrator.set_online(False)
    set_membership(administrator, channel, outsider, True)
    administrator.set_online(not IS_CONTROL)
    time.sleep(3)
    set_membership(administrator, channel, outsider, False)
    administrator.set_online(True)
    has_leaked = poll_condition(lambda: read_texts(outsider, channel), LEAK_TIMEOUT_S)
    summary = f"the device reads {read_texts(outsider, channel)}, {describe_channel(outsider, channel)}"
    require_promise(not has_leaked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_unchecked_addition_grants_follower))

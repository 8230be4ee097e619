#!/usr/bin/env python3
"""A sole member undoes an offline addition before a roster check; the device has posted meanwhile, and reads the whole history.

Kind: secrecy
Trigger: plain use
Promise: K1 (before a roster check, "`remove-member` undoes the addition without a disclosure")
Got: The device has access=removed and reads 'secret'. In the control run it does not post.
Cause: PrivateChannel.rotateKeyIfNeeded ends the CredentialGrantDelay, so that the post needs no second epoch.
Fix: Keep the post as a draft until the delay has ended.
"""

import sys
import time

from access_support import add_devices, describe_channel, poll_condition, read_texts_across_refusals, require_promise, run_bug, send_post
from audit_client import create_private_channel, follow_channel, post_text, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected

LEAK_TIMEOUT_S = 15


def run_post_ends_grant_delay(lab: Lab) -> str:
    _, administrator, outsider, _ = add_devices(lab, "contact", "administrator", "outsider", "other")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [])
    post_text(administrator, channel, "secret")
    follow_channel(outsider, channel)
    wait_for_count(outsider, channel, 1)
    administrator.set_online(False)
    set_membership(administrator, channel, outsider, True)
    administrator.set_online(True)
    time.sleep(3)
    if not IS_CONTROL:
        send_post(outsider, channel, "hello", wait="stored")
    set_membership(administrator, channel, outsider, False)
    administrator.set_online(True)
    has_leaked = poll_condition(lambda: "secret" in read_texts_across_refusals(outsider, channel), LEAK_TIMEOUT_S)
    summary = f"the device reads {read_texts_across_refusals(outsider, channel)}, {describe_channel(outsider, channel)}"
    require_promise(not has_leaked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_post_ends_grant_delay))

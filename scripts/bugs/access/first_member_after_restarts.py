#!/usr/bin/env python3
"""Every device restarts while one is absent; a sole member posts, adds the absent device and is lost, and nobody can read the post.

Kind: loss
Trigger: ordinary fault
Promise: K2, K5
Got: The post was `saved`, and the member stays at awaiting_key. The control run omits the restarts.
Cause: The grant for a member that has not followed needs its credential, which the devices kept only in memory.
Fix: Each device stores the credentials of its peers.
"""

import sys
import time

from access_support import READ_TIMEOUT_S, add_devices, describe_channel, poll_condition, require_promise, run_bug
from audit_client import create_private_channel, follow_channel, post_text, read_texts, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected


def run_first_member_after_restarts(lab: Lab) -> str:
    _, administrator, member, *_ = add_devices(lab, "contact", "administrator", "member", "holder0", "holder1")
    start_connected(lab.nodes)
    member.stop_process()
    if not IS_CONTROL:
        others = [node for node in lab.nodes if node is not member]
        for node in others:
            node.stop_process()
        start_connected(others)
    channel = create_private_channel(administrator, "hr", [])
    post_text(administrator, channel, "first")
    set_membership(administrator, channel, member, True)
    time.sleep(5)  # The holders receive the addition.
    administrator.kill_process()

    member.start_process()
    follow_channel(member, channel)
    wait_for_count(member, channel, 1)
    is_delivered = poll_condition(lambda: read_texts(member, channel) == ["first"], READ_TIMEOUT_S)
    summary = f"the member reads {read_texts(member, channel)}, {describe_channel(member, channel)}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_first_member_after_restarts))

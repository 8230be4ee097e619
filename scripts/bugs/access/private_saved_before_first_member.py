#!/usr/bin/env python3
"""A creator posts before it adds anybody; the post is `saved` although only the creator has the key, and no member can read it.

Kind: loss
Trigger: ordinary fault
Promise: K2, K5; docs/private-channels.md: "While no other member has followed, a post stays `stored`"
Got: The post is saved with 3 holders. The creator adds a member and loses its device before that follows. After 60 s the member
    has messageCount=1, caughtUp=true, access=awaiting_key and an empty stream.
    The control run adds the member before the post, which then stays `stored`. c5910364 has the bug too.
Cause: PrivateChannel.hasKeyRecipient is true for a roster without other members, so private_saved_without_grant remains for
    the other order of `post` and `add-member`.
Fix: Require a recipient there too, or state the exception in the documentation and in promise 1.
"""

import sys
import time

from access_support import READ_TIMEOUT_S, add_devices, describe_channel, poll_condition, require_promise, run_bug, send_post
from audit_client import create_private_channel, follow_channel, read_texts, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected


def run_private_saved_before_first_member(lab: Lab) -> str:
    _, administrator, member, *_ = add_devices(lab, "contact", "administrator", "member", "holder0", "holder1")
    start_connected(lab.nodes)
    member.set_online(False)
    channel = create_private_channel(administrator, "hr", [])
    if IS_CONTROL:
        set_membership(administrator, channel, member, True)
    response = send_post(administrator, channel, "first")
    if response.status != 200:
        return f"the post is not reported as saved: status {response.status}"
    set_membership(administrator, channel, member, True)
    time.sleep(5)  # The holders receive the addition.
    administrator.kill_process()

    member.set_online(True)
    follow_channel(member, channel)
    wait_for_count(member, channel, 1)
    is_delivered = poll_condition(lambda: read_texts(member, channel) == ["first"], READ_TIMEOUT_S)
    summary = f"the post is saved; the member reads {read_texts(member, channel)}, {describe_channel(member, channel)}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_private_saved_before_first_member))

#!/usr/bin/env python3
"""An administrator adds a device, removes it and posts, 200 times; the channel then refuses posts, or a new member cannot read its history.

Kind: promise
Trigger: plain use
Got: Post 125 gets 409.
Cause: Each epoch listed all removals, and exhausted its signer's quota of statements.
Fix: An epoch links its parents' keys, and lists only new removals.
"""

import sys

from access_support import add_devices, enroll_unused_devices, poll_condition, require_promise, run_bug
from audit_client import create_private_channel, follow_channel, get_channel_path, get_roster, read_texts, set_membership
from cluster import CATCH_UP_TIMEOUT_S
from netlab import IS_CONTROL, start_connected

ROTATION_COUNT = 20 if IS_CONTROL else 200


def run_private_key_quota(lab) -> str:
    administrator, member, *_ = add_devices(lab, "administrator", "member", "holder0", "holder1")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [])
    path = get_channel_path(channel)
    for index, (member_id, credential) in enumerate(enroll_unused_devices(lab, ROTATION_COUNT).items()):
        administrator.call_api("PUT", f"{path}/members/{member_id}?credential={credential}")
        administrator.call_api("DELETE", f"{path}/members/{member_id}")
        response = administrator.send_request("POST", f"{path}/messages", b"notice")
        require_promise(response.status in (200, 202), f"post {index + 1} returned {response.status} {response.body!r}")
    set_membership(administrator, channel, member, True)
    follow_channel(member, channel)

    is_complete = poll_condition(lambda: len(read_texts(member, channel)) == ROTATION_COUNT, CATCH_UP_TIMEOUT_S)
    missing_key_count = get_roster(member, channel)["missingKeyCount"]
    summary = f"the new member reads {len(read_texts(member, channel))} of {ROTATION_COUNT} posts; missingKeyCount={missing_key_count}"
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_private_key_quota))

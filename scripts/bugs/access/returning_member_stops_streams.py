#!/usr/bin/env python3
"""A member is offline during two additions and the administrator's revocation; its first post then stops the streams of both added members.

Kind: promise
Trigger: plain use
Promise: K2, K5, K9 (streams wait only until a member with the key is online)
Got: The added members have followed and posted before the revocation. With every member online, they read neither the returning member's
    saved post nor each other's later one. In the control run, the member stays online.
Cause: The returning member gets the revocation before the additions, and attests a roster without them. Attestations.followChains
    starts from that alone, so it voids both and grants them no key, while their own rosters keep all three.
Fix: device revoke first signs the additions that its node has (AuthorityAttestations).
"""

import sys
import time

from access_support import (
    READ_TIMEOUT_S, add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, wait_for_texts,
)
from audit_client import create_private_channel, follow_channel, post_text, read_texts, run_authority_command, set_membership
from netlab import IS_CONTROL, Lab, start_connected


def run_returning_member_stops_streams(lab: Lab) -> str:
    contact, administrator, returning, first, second = add_devices(lab, "contact", "administrator", "returning", "first", "second")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [returning])
    post_text(administrator, channel, "initial")
    wait_for_texts(returning, channel, ["initial"])
    returning.set_online(IS_CONTROL)
    for member in (first, second):
        set_membership(administrator, channel, member, True)
        follow_channel(member, channel)
        wait_for_texts(member, channel, ["initial"])
        post_text(member, channel, member.name)
    administrator.kill_process()
    run_authority_command(lab, first, "device", "revoke", administrator.id)
    connect_nodes([contact, returning, first, second])
    time.sleep(3)
    post_text(returning, channel, "returned")
    post_text(second, channel, "later")
    has_posts = poll_condition(lambda: {"returned", "later"} <= set(read_texts(first, channel)), READ_TIMEOUT_S)
    summary = f"an added member reads {read_texts(first, channel)}, {describe_channel(first, channel)}"
    require_promise(has_posts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_returning_member_stops_streams))

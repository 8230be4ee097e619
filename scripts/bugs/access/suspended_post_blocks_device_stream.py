#!/usr/bin/env python3
"""A removed member unfollows its private channel, is killed, and later follows it again; its device stream stops in every channel.

Kind: hang
Trigger: ordinary fault
Promise: K6, O10, and docs/private-channels.md: under `removed`, "history pages and the device stream continue"
Got: A saved post of a public channel is in that channel's stream, and never in the device stream, also after a release and a restart.
    The control run stops the node instead of killing it.
Cause: Since dc6f956c, the order has records above an unreadable post. Their replay scans an unfollowed channel without a name, so
    StoreStreams.readEntries reports no pending key, and the run buffers that post. StreamMerger.startsAfterRemoval is false for
    a buffered run, so the post gets a durable record, at which DeviceStream.readMessages waits.
Fix: Let the replay buffer no message of an unfollowed channel.
"""

import sys

from access_support import add_devices, poll_condition, require_promise, run_bug, wait_for_texts
from audit_client import (
    create_private_channel, follow_channel, get_channel_path, get_roster, post_text, read_texts, set_membership, wait_for_condition,
    wait_for_count, wait_until_current,
)
from netlab import IS_CONTROL, Lab, start_connected

DELIVERY_TIMEOUT_S = 10


def run_suspended_post_blocks_device_stream(lab: Lab) -> str:
    _, administrator, author, removed, other = add_devices(lab, "contact", "administrator", "author", "removed", "other")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [author, removed])
    post_text(administrator, channel, "initial")
    wait_for_texts(removed, channel, ["initial"])
    removed.set_online(False)
    for node in (administrator, author):
        post_text(node, channel, f"{node.name}-1")
    set_membership(administrator, channel, removed, False)
    wait_for_condition(lambda: removed.id in get_roster(author, channel)["formerMembers"], "the removal has not spread")
    for node in (administrator, author):
        post_text(node, channel, f"{node.name}-2")
    removed.set_online(True)
    wait_for_count(removed, channel, 5)
    wait_until_current(removed, channel)
    read_texts(removed)

    removed.call_api("DELETE", get_channel_path(channel))
    if IS_CONTROL:
        removed.stop_process()
    removed.restart_process()
    read_texts(removed)
    follow_channel(removed, channel)
    wait_until_current(removed, channel)
    read_texts(removed)
    for node in (other, removed):
        follow_channel(node, "crew")
    post_text(other, "crew", "public")
    wait_for_texts(removed, "crew", ["public"])
    is_delivered = poll_condition(lambda: "public" in read_texts(removed), DELIVERY_TIMEOUT_S)
    summary = f"the device stream has {read_texts(removed)}"
    if not is_delivered:
        removed.call_api("POST", "/v1/messages/release")
        removed.stop_process()
        removed.start_process()
        has_recovered = poll_condition(lambda: "public" in read_texts(removed), DELIVERY_TIMEOUT_S)
        summary += f" and lacks 'public'; after a release and a restart, has_recovered={has_recovered}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_suspended_post_blocks_device_stream))

#!/usr/bin/env python3
"""An offline administrator removes a member from a channel without messages, unfollows and restarts; the removal never spreads, and that member reads every later post.

Kind: secrecy
Trigger: plain use
Promise: K4, K6
Got: the removal is confirmed with 200. 45 s after the administrator has linked to the members again, they still list the
removed member, which reads a post made then.
Cause: ChannelTable.addArchive and archiveLog omit a log without messages from the archives, although its state has statements
that no peer has. A former follower carries a channel only while it has unsaved posts (ChannelReplication.isNeeded).
Fix: archive and serve a channel that has roster or retention statements, also without a message.
"""

import sys

from access_support import add_devices, poll_condition, require_promise, run_bug, wait_until_confirmed
from audit_client import create_private_channel, get_channel_path, get_roster, post_text, read_texts, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected, wait_until_connected

SPREAD_TIMEOUT_S = 45


def run_unfollow_drops_removal(lab: Lab) -> str:
    """--control posts one message before the removal."""
    _, administrator, author, outsider, _ = add_devices(lab, "contact", "administrator", "author", "outsider", "holder")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [author, outsider])
    wait_until_confirmed(administrator, channel, [author, outsider])
    if IS_CONTROL:
        post_text(author, channel, "welcome")
        wait_for_count(administrator, channel, 1)
    administrator.set_online(False)
    set_membership(administrator, channel, outsider, False)
    administrator.call_api("DELETE", get_channel_path(channel))
    administrator.stop_process()
    administrator.start_process()
    wait_until_connected(lab.nodes)
    has_spread = poll_condition(lambda: outsider.id not in get_roster(author, channel)["members"], SPREAD_TIMEOUT_S)
    post_text(author, channel, "secret")
    has_leaked = poll_condition(lambda: "secret" in read_texts(outsider, channel), 5)
    summary = (
        f"the author knows the removal: {has_spread}; the administrator is its neighbor: {administrator.id in get_peer_ids(author)}; "
        f"the removed member reads {read_texts(outsider, channel)}"
    )
    require_promise(not has_leaked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_unfollow_drops_removal))

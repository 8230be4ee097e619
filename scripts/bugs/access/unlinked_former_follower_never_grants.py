#!/usr/bin/env python3
"""The only online member with the key has unfollowed and is no neighbor of a newly following member, which waits for the key without end.

Kind: hang
Trigger: plain use
Promise: K5, K9 ("until a member with the key is online. It need not follow any more"), B15
Got: 75 s after its follow, the new member has messageCount=1, caughtUp=true, access=awaiting_key and an empty stream.
Cause: a former follower is an archive, and sees a public key only during a visit. PartitionRepair lets a channel's roots visit
each archive once. ArchiveClient.onStatement repeats the visits of all archives only for a retention policy. For a private
statement it repeats those of linked archives, and only on a device that knows the channel's name, which no replica does.
Fix: forget the visits when a public key or an addition arrives, on replicas too; or let a member that awaits a key search for archives.
"""

import sys
import time

from access_support import READ_TIMEOUT_S, describe_channel, poll_condition, require_promise, run_bug, wait_until_confirmed
from audit_client import (
    add_laptop, create_private_channel, follow_channel, get_channel_path, post_text, read_texts, set_membership, wait_for_count,
)
from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected

LAPTOP_COUNT = 6  # Above a phone's target degree, so that two phones need no link to each other.
CANDIDATE_COUNT = 2
SETTLING_DELAY_S = 25
KEY_TIMEOUT_S = READ_TIMEOUT_S + 15


def run_unlinked_former_follower_never_grants(lab: Lab) -> str:
    """--control omits the unfollow."""
    lab.add_contact("contact", channels=())
    for index in range(LAPTOP_COUNT - 1):
        add_laptop(lab, f"laptop{index}")
    administrator, member, *candidates = (
        lab.add_private_node(name, channels=()) for name in ("administrator", "member", *(f"phone{index}" for index in range(CANDIDATE_COUNT)))
    )
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member])
    wait_until_confirmed(administrator, channel, [member])
    for candidate in candidates:
        set_membership(administrator, channel, candidate, True)
    post_text(administrator, channel, "first")
    member.stop_process()
    if not IS_CONTROL:
        administrator.call_api("DELETE", get_channel_path(channel))
    time.sleep(SETTLING_DELAY_S)

    unlinked = [candidate for candidate in candidates if candidate.id not in get_peer_ids(administrator)]
    assert unlinked, "every candidate is a neighbor of the administrator"
    newcomer = unlinked[0]
    follow_channel(newcomer, channel)
    wait_for_count(newcomer, channel, 1)
    is_delivered = poll_condition(lambda: read_texts(newcomer, channel) == ["first"], KEY_TIMEOUT_S)
    summary = (
        f"the new member reads {read_texts(newcomer, channel)}, {describe_channel(newcomer, channel)}; the administrator has "
        f"{len(get_peer_ids(administrator))} links, linked to the new member: {newcomer.id in get_peer_ids(administrator)}"
    )
    require_promise(is_delivered, f"no key after {KEY_TIMEOUT_S} s: {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_unlinked_former_follower_never_grants))

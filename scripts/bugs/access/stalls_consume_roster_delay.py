#!/usr/bin/env python3
"""An author stalls three times, for at most 4 s, right after its first LAN link; its offline post is encrypted for a removed member.

Kind: secrecy
Trigger: ordinary fault
Promise: P6, P7
Got: The contact carries the channel, knows the removal, and is in reach at a round trip of 400 ms. The author links to it within 2 s of
    the last stall. The removed member (access=removed) reads the post that was made after its removal. Release 0.2.0 passes.
Cause: Since 5baa0771, ProcessClock.readTimeMillis takes no pause below 5 s for a suspension once a tick has been late, so OnlinePeriod
    does not restart. OnlinePeriod.getDurationMillis still uses the monotonic clock. The stalls thus use up the 8 s for which
    RosterCheck.advanceRound waits for further links, in about 0.2 s of execution, and the stale LAN peers complete the round.
Fix: Measure OnlinePeriod in running time. That time still advances by up to one tick in each stall, so also wait for open dials of contacts.
"""

import sys
import time

from access_support import add_devices, describe_channel, poll_condition, require_promise, run_bug, wait_for_texts
from audit_client import (
    create_private_channel, get_roster, post_text, read_texts, set_membership, wait_for_condition, wait_for_count, wait_until_current,
)
from cluster import require_condition
from netlab import IS_CONTROL, get_peer_ids, start_connected
from shaper import LinkProfile, attach_shaper

UPLINK = LinkProfile(rate_mbit=10, delay_ms=200)
PAUSE_DURATIONS_S = (1.8, 4, 4)
RUN_DURATION_S = 0.05


def run_scenario(lab) -> str:
    """--control makes one pause of the same total duration."""
    contact, removed = add_devices(lab, "contact", "removed")
    router = lab.create_router("site")
    attach_shaper(lab, router, UPLINK, UPLINK)
    author, *neighbors = [lab.add_private_node(name, router, device_class="laptop", channels=()) for name in ("author", "neighbor0", "neighbor1")]
    start_connected(lab.nodes)
    channel = create_private_channel(contact, "hr", [author, *neighbors, removed])
    post_text(contact, channel, "first")
    for member in (author, *neighbors, removed):
        wait_for_texts(member, channel, ["first"])
    for node in (author, *neighbors):
        node.set_online(False)
    for neighbor in neighbors:
        router.add_filter("forward", f"ip saddr {neighbor.host.address} oifname wan0 drop")
        neighbor.set_online(True)
    for neighbor in neighbors:
        wait_until_current(neighbor, channel)
    set_membership(contact, channel, removed, False)
    wait_for_condition(lambda: removed.id in get_roster(removed, channel)["formerMembers"], "the removal has not spread")
    post_text(author, channel, "secret", wait="stored")

    author.set_online(True)
    deadline = time.monotonic() + 10
    while not get_peer_ids(author):
        require_condition(time.monotonic() < deadline, "the author has no link after 10 s")
        time.sleep(0.01)
    time.sleep(RUN_DURATION_S)
    require_condition(contact.id not in get_peer_ids(author), "the link to the contact has preceded the first pause")
    for duration_s in (sum(PAUSE_DURATIONS_S),) if IS_CONTROL else PAUSE_DURATIONS_S:
        author.pause_process()
        time.sleep(duration_s)
        author.resume_process()
        time.sleep(RUN_DURATION_S)
    resume_time = time.monotonic()
    outside_ids = {contact.id, removed.id}
    require_condition(poll_condition(lambda: outside_ids & get_peer_ids(author), 30), "the author has no link beyond its LAN after 30 s")
    link_delay_s = time.monotonic() - resume_time
    wait_for_count(removed, channel, 2)
    is_disclosed = poll_condition(lambda: "secret" in read_texts(removed, channel), 10)
    summary = (
        f"the author linked beyond its LAN {link_delay_s:.1f} s after its last pause;"
        f" the removed member reads {read_texts(removed, channel)}, {describe_channel(removed, channel)}"
    )
    require_promise(not is_disclosed, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_scenario))

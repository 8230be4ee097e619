#!/usr/bin/env python3
"""An author with a private draft has been online for 6.5 s without a carrier; in its next connection a removed member gets the post, although the administrator is in reach.

Kind: secrecy
Trigger: plain use
Promise: P6, P7
Got: The removed member reads a post that was made after its removal. The administrator is online throughout the connection, at a round trip
  of 2 s. Without the earlier connection, and on release 0.2.0, the check waits 8 s and finds the removal.
Cause: RosterCheck.advanceRound adds up the time of earlier connections, in which no carrier was in reach. It then ends 2 s after the first link,
  on the answer of any carrier beyond the LAN. Here that is the removed member itself, and the handshake with the administrator is still running.
Fix: End a check early only on the answer of the administrator, or while no dial, handshake or search of the channel is running.
"""

import sys
import time

from access_support import add_devices, describe_channel, poll_condition, require_promise, run_bug, wait_until_confirmed
from audit_client import create_private_channel, get_progress, get_roster, post_text, read_texts, set_membership, wait_for_count
from cluster import map_concurrently, require_condition
from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected, wait_until_connected
from shaper import LinkProfile, attach_shaper

UPLINK = LinkProfile(rate_mbit=10, delay_ms=1000)
EARLIER_CONNECTION_S = 6.5


def run_earlier_connection_shortens_roster_check(lab: Lab) -> str:
    """--control omits the earlier connection."""
    removed, author = add_devices(lab, "removed", "author")
    administrator, outsider = (lab.add_contact(name, channels=()) for name in ("administrator", "outsider"))
    attach_shaper(lab, administrator.host, UPLINK, UPLINK)
    start_connected([removed, author, administrator])
    channel = create_private_channel(administrator, "hr", [author, removed])
    wait_until_confirmed(author, channel, [author, removed])
    wait_until_confirmed(removed, channel, [author, removed])
    time.sleep(3)
    for node in (author, removed, administrator):
        node.set_online(False)
    set_membership(administrator, channel, removed, False)
    post_text(author, channel, "secret", wait="stored")
    if not IS_CONTROL:
        outsider.start_process()
        author.set_online(True)
        wait_until_connected([author, outsider])
        time.sleep(EARLIER_CONNECTION_S)
        author.set_online(False)
        outsider.kill_process()
    administrator.set_online(True)
    time.sleep(15)
    require_condition(get_progress(author, channel)["messageCount"] == 0, "the post has left the outbox")
    require_condition(removed.id in get_roster(author, channel)["members"], "the author already knows of the removal")

    start_time = time.monotonic()
    map_concurrently(lambda node: node.set_online(True), [removed, author])
    require_condition(poll_condition(lambda: administrator.id in get_peer_ids(author), 30), "the author has no link to the administrator")
    link_s = time.monotonic() - start_time
    wait_for_count(removed, channel, 1)
    is_disclosed = poll_condition(lambda: "secret" in read_texts(removed, channel), 5)
    summary = (
        f"the author linked to the administrator after {link_s:.1f} s; the removed member reads {read_texts(removed, channel)},"
        f" {describe_channel(removed, channel)}"
    )
    require_promise(not is_disclosed, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_earlier_connection_shortens_roster_check))

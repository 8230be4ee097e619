#!/usr/bin/env python3
"""A phone that knows many offline contacts stalls for 1.2 s in every 4 s; it then needs over 30 s to reach the one contact that comes online.

Kind: promise
Trigger: ordinary fault
Promise: B4, N7 ("A device without a link dials each of up to 128 contacts at least every 25 s")
Got: With 79 silent contacts the phone is still isolated after 60 s; with 47, for 29 to 46 s. Without the stalls it links within 6 s, and
    release 0.2.0 with the stalls within 9 s.
Cause: Since 5baa0771, ContactClient.enterIfIsolated starts no dial in a CPU-limited process while RACE_COUNT (4) dials are timely, and
    countTimelyDials adds ProcessClock.getHandshakeDelayMillis (3 s) to that period. Silent contacts thus get 4 dials in 3.75 s of
    running time, in place of 4 in 0.75 s, although they cost no handshake. getLanDialLimit allows LAN contacts only 1 in that time.
Fix: Wait only for dials that have had a reply, or for as long as packets are unread. Keep the cycle over all contacts below 25 s.
"""

import sys
import threading
import time

from netlab import IS_CONTROL, LabNode, get_peer_ids, run_case
from cluster import ISOLATION_TIMEOUT_S, require_condition
from network_support import guard_setup

DEAD_CONTACT_COUNT = 79
PAUSE_DURATION_S, RUN_DURATION_S = 1.2, 2.9


def stall_process(node: LabNode, stop_event: threading.Event) -> None:
    while not stop_event.wait(RUN_DURATION_S):
        node.pause_process()
        time.sleep(PAUSE_DURATION_S)
        node.resume_process()


def count_packets(router) -> int:
    """Returns the packets that the counting rule of router has matched."""
    return int(router.run_script("nft list chain inet fault forward").split("packets ")[1].split()[0])


def run_scenario(lab) -> str:
    """--control omits the stalls."""
    stop_event = threading.Event()
    with guard_setup():
        contact = lab.add_contact("contact")
        phone = lab.add_private_node("phone")
        # The router `core` drops all packets to 198.19.0.0/16.
        phone.contact_addresses = [contact.udp_address, *(f"198.19.0.{index + 1}:7400" for index in range(DEAD_CONTACT_COUNT))]
        phone.router.add_filter("forward", f"ip daddr {contact.host.address} counter drop")
        contact.start_process()
        phone.start_process()
    stall_thread = threading.Thread(target=stall_process, args=(phone, stop_event))
    if not IS_CONTROL:
        stall_thread.start()
    try:
        # The contact becomes reachable 5 s after the last packet of a dial.
        deadline = time.monotonic() + 120
        packet_count, change_time = 0, time.monotonic()
        while time.monotonic() < deadline and (packet_count == 0 or time.monotonic() - change_time < 5):
            if (latest_count := count_packets(phone.router)) != packet_count:
                packet_count, change_time = latest_count, time.monotonic()
            time.sleep(0.5)
        phone.router.clear_filters()
        start_time = time.monotonic()
        while not get_peer_ids(contact) and time.monotonic() - start_time < 60:
            time.sleep(0.25)
        isolated_s = time.monotonic() - start_time
    finally:
        stop_event.set()
        if not IS_CONTROL:
            stall_thread.join()
    summary = f"with {DEAD_CONTACT_COUNT} silent contacts, the phone was isolated for {isolated_s:.1f} s after the live one became reachable (timeout: 60 s)"
    require_condition(isolated_s <= ISOLATION_TIMEOUT_S, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

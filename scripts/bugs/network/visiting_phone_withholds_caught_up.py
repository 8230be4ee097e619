#!/usr/bin/env python3
"""At a site without an uplink, a phone with a cellular link syncs another channel every 10 s. The site's complete and linked
followers never report caughtUp.

Kind: stall
Trigger: plain use
Promise: C4, G11
Got: Neither follower is caughtUp in any poll of 90 s, although they are linked and lack nothing. If the phone stays online between
its syncs (--control), they are caughtUp throughout.
Cause: Each visit ends the site's LAN-only state. LanEntry.updateDistance then restarts its 12 s and its limit of 5 minutes (isNewExit), and
SyncStateMachine.isClaimRefuted withdraws the claims in every channel. isComparisonComplete waits for the entry, which outlasts the exit.
Fix: End the entry when the exit is lost, and do not restart it for a channel that has not been current since the last one.
"""

import sys
import time

from cellular_site_support import add_cellular_phone
from cluster import CheckError, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, run_case, start_connected
from network_support import create_offline_lan, guard_setup

SYNC_INTERVAL_S = 10
SYNC_COUNT = 9
CAUGHT_UP_DEADLINE_S = 30


def is_caught_up(node) -> bool:
    return node.get_status()["channels"][CHANNEL]["caughtUp"]


def run_visiting_phone_withholds_caught_up(lab) -> str:
    """--control keeps the phone online between its syncs."""
    with guard_setup():
        lab.add_contact("contact", channels=["other-crew"])
        site = create_offline_lan(lab, "site")
        site_nodes = [lab.add_private_node("site-laptop", site, device_class="laptop"), lab.add_private_node("site-tablet", site)]
        phone = add_cellular_phone(lab, "phone", site, channels=["other-crew"])
        start_connected(lab.nodes)
        phone.set_online(IS_CONTROL)
        time.sleep(15)
        wait_for_condition(lambda: all(map(is_caught_up, site_nodes)), "the site's followers are caughtUp")
    claim_time = time.monotonic()
    longest_gap_s = 0.0
    sync_durations_s = []
    for _ in range(SYNC_COUNT):
        start_time = time.monotonic()
        phone.call_api("POST", "/v1/sync")
        sync_durations_s.append(round(time.monotonic() - start_time, 1))
        phone.set_online(IS_CONTROL)
        while time.monotonic() - start_time < SYNC_INTERVAL_S:
            claim_time = time.monotonic() if any(map(is_caught_up, site_nodes)) else claim_time
            longest_gap_s = max(longest_gap_s, time.monotonic() - claim_time)
            time.sleep(0.2)
    summary = f"no follower of the site was caughtUp for {longest_gap_s:.1f} s; the phone's syncs took {sync_durations_s} s"
    if longest_gap_s > CAUGHT_UP_DEADLINE_S:
        raise CheckError(summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_visiting_phone_withholds_caught_up))

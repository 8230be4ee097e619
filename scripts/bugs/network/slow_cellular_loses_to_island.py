#!/usr/bin/env python3
"""A phone whose own link has a round trip of 6.6 s syncs at a site without an uplink. A sync returns caughtUp after 6 s,
confirmed by the site's devices, while the phone's dial of its contact is succeeding.

Kind: wrong answer
Trigger: a slow link
Promise: C3, G11, N6
Got: In 2 of 4 runs, one of three syncs returns caughtUp=true after 6.6 s with 0 of 20 messages; the others time out. Run it five times.
Cause: LanEntry.mayReachFleet distrusts marked claims for ContactClient.DIAL_TIMEOUT_MILLIS, and afterwards only if a session has
opened beyond the LAN. It ignores a dial that the contact has answered, and that needs more than 6 s.
Fix: Count a contact's first packet as a path, and wait for LONG_DIAL_TIMEOUT_MILLIS if the last known round trip was long.
"""

import sys

from cellular_site_support import require_truthful_syncs, save_missed_messages
from netlab import IS_CONTROL, add_base_nodes, run_case, start_all, wait_until_connected
from network_support import attach_cellular, create_offline_lan, guard_setup
from shaper import LinkProfile, attach_shaper

SLOW_LINK = LinkProfile(rate_mbit=2, delay_ms=3300)


def run_slow_cellular_loses_to_island(lab) -> str:
    """--control disconnects the site's devices."""
    with guard_setup():
        office = add_base_nodes(lab)
        site = create_offline_lan(lab, "site")
        site_nodes = [lab.add_private_node("site-laptop", site, device_class="laptop"), lab.add_private_node("site-tablet", site)]
        phone = lab.add_private_node("phone", site)
        attach_shaper(lab, attach_cellular(lab, phone), SLOW_LINK, SLOW_LINK)
        start_all(lab.nodes)
        wait_until_connected(lab.nodes, 60)
        phone.set_online(False)
        save_missed_messages(office[1], site_nodes)
        for node in site_nodes:
            node.set_online(not IS_CONTROL)
    return require_truthful_syncs(phone)


if __name__ == "__main__":
    sys.exit(run_case(run_slow_cellular_loses_to_island))

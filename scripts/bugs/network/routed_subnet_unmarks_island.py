#!/usr/bin/env python3
"""A site has a wired and a wireless subnet behind one router, and loses its uplink. A phone's syncs there return caughtUp at once,
confirmed by the site's devices, although its cellular link reaches the holders.

Kind: wrong answer
Trigger: an uplink outage
Promise: C3, G11
Got: Three syncs in a row return caughtUp=true after about 0.1 s with 0 of 20 messages, which were saved 31 s earlier. With one subnet
(--control), the first sync returns with all 20.
Cause: LanEntry.readLinks takes any link whose peer is outside the interface's prefix for a link to the fleet. The link between the two
subnets survives the outage, so no device is LAN-only, and no claim is marked. journal/decisions/lan-only-claims.md names this case for two sites.
Fix: Count a link to a private address as no exit, and pass the distance over it as over a LAN link.
"""

import sys
import time

from cellular_site_support import add_cellular_phone, require_truthful_syncs, save_missed_messages
from cluster import wait_for_condition
from netlab import IS_CONTROL, add_base_nodes, get_peer_ids, run_case, start_connected
from network_support import cut_uplink, guard_setup

# The phone must know the tablet's LAN address before it disconnects.
LAN_DISCOVERY_S = 10


def run_routed_subnet_unmarks_island(lab) -> str:
    """--control attaches both devices of the site to one subnet."""
    with guard_setup():
        office = add_base_nodes(lab)
        site = lab.create_router("site")
        tablet = lab.add_private_node("site-tablet", site)
        laptop = lab.add_private_node("site-laptop", site, device_class="laptop", channels=["other-crew"])
        if not IS_CONTROL:
            site.run_script(f"ip link set client{site.client_count} nomaster; ip address add 10.9.0.1/24 dev client{site.client_count}")
            laptop.host.run_script("ip -4 address flush dev wlan0; ip address add 10.9.0.2/24 dev wlan0; ip route replace default via 10.9.0.1")
        phone = add_cellular_phone(lab, "phone", site)
        start_connected(lab.nodes)
        wait_for_condition(lambda: laptop.id in get_peer_ids(tablet), "the site's devices are linked")
        time.sleep(LAN_DISCOVERY_S)
        phone.set_online(False)
        cut_uplink(site)
        save_missed_messages(office[1], [tablet])
    return require_truthful_syncs(phone)


if __name__ == "__main__":
    sys.exit(run_case(run_routed_subnet_unmarks_island))

#!/usr/bin/env python3
"""The network between two sites with five devices each is down; one device of each joins a common LAN, such as a cable or a
hotspot, and the two never link, so the sites stay apart.

Kind: promise
Trigger: ordinary fault
Promise: B17, M1, M2, M21
Got: Two components after 70 s, both of which report caughtUp. With three devices at each site (--control): one component
within seconds.
Cause: ContactClient.dialLanContacts dials an announced member only for a channel with fewer than LAN_LINK_COUNT (4) links on
any LAN. Otherwise only roots and their backups probe LAN contacts, and they are not on the common LAN. ContactSearch covers
only the contacts beyond the LAN.
Fix: Count the LAN links for each interface, or let every member dial a new LAN contact once to compare roots.
"""

from __future__ import annotations

import sys
import time
from collections.abc import Sequence

from netlab import IS_CONTROL, Lab, run_case, start_all, wait_until_connected
from network_support import create_offline_lan, guard_setup, require_one_component

SITE_DEVICE_COUNT = 3 if IS_CONTROL else 5


def set_partition(lab: Lab, first_addresses: Sequence[str], second_addresses: Sequence[str]) -> None:
    """Makes the core drop all packets between the two sets of public addresses, in place of any earlier partition."""
    lab.core.clear_filters()
    for sources, destinations in ((first_addresses, second_addresses), (second_addresses, first_addresses)):
        lab.core.add_filter("forward", f"ip saddr {{ {','.join(sources)} }} ip daddr {{ {','.join(destinations)} }} drop")


def run_lan_between_full_sites(lab: Lab) -> str:
    with guard_setup():
        sites = []
        for name in ("east", "west"):
            router = lab.create_router(f"{name}-nat")
            devices = [lab.add_private_node(f"{name}{index}", router) for index in range(SITE_DEVICE_COUNT)]
            sites.append([lab.add_contact(name), *devices])
        set_partition(lab, *([contact.host.address, device.router.address] for contact, device, *_ in sites))
        start_all(lab.nodes)
        for site in sites:
            wait_until_connected(site)
        time.sleep(40)
        cable = create_offline_lan(lab, "cable")
        for _, device, *_ in sites:
            lab.attach_to_router(device.host, cable, "eth0")
            device.host.run_script(f"ip route replace default via {device.router.lan_prefix}.1")
    return require_one_component(lab.nodes, "one device of each site joined a common LAN")


if __name__ == "__main__":
    sys.exit(run_case(run_lan_between_full_sites))

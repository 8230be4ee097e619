#!/usr/bin/env python3
"""Two segments of one LAN have five devices and an uplink each, and the uplinks cannot reach each other; when the cable between
the segments is connected, no device links across it.

Kind: promise
Trigger: ordinary fault
Promise: B17, M1, M2, M21
Got: Two components after 70 s, both of which report caughtUp. With three devices in each segment (--control): one component.
Cause: Each device has LAN_LINK_COUNT (4) links on its only LAN, so LanLinks.listChannelsNeedingLink is empty and
ContactClient.dialLanContacts does not dial even an unknown contact. Otherwise only roots and their backups probe LAN contacts,
and the roots are the public members, which are not on the LAN.
Fix: Let every member dial a LAN contact that is new or was silent once, to compare roots.
"""

from __future__ import annotations

import sys
import time

from lan_between_full_sites import set_partition
from netlab import IS_CONTROL, Lab, run_case, start_all, wait_until_connected
from network_support import guard_setup, require_one_component

LAN_PREFIX = "192.168.50"
SEGMENT_DEVICE_COUNT = 3 if IS_CONTROL else 5


def run_lan_segments_rejoin(lab: Lab) -> str:
    with guard_setup():
        sites, routers = [], []
        for index, name in enumerate(("east", "west")):
            router = lab.create_router(f"{name}-nat", LAN_PREFIX)
            router.client_count = 20 * index  # The segments get disjoint addresses.
            devices = [lab.add_private_node(f"{name}{number}", router) for number in range(SEGMENT_DEVICE_COUNT)]
            gateway_address = f"{LAN_PREFIX}.{250 + index}"
            router.run_script(f"ip address flush dev lan0; ip address add {gateway_address}/24 dev lan0")
            for device in devices:
                device.host.run_script(f"ip route replace default via {gateway_address}")
            routers.append(router)
            sites.append([lab.add_contact(name), *devices])
        set_partition(lab, *([contact.host.address, device.router.address] for contact, device, *_ in sites))
        start_all(lab.nodes)
        for site in sites:
            wait_until_connected(site)
        time.sleep(40)
        routers[0].run_script(f"ip link add trunk type veth peer name trunk netns {routers[1].namespace}")
        for router in routers:
            router.run_script("ip link set trunk master lan0 up")
    return require_one_component(lab.nodes, "the segments were connected")


if __name__ == "__main__":
    sys.exit(run_case(run_lan_segments_rejoin))

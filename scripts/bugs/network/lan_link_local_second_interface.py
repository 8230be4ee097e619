#!/usr/bin/env python3
"""On a LAN without DHCP, a phone that also has a cellular address, or a laptop with a second such LAN, never finds the
members there.

Kind: promise
Trigger: plain use
Promise: B17, M1, M5, M21
Got: The phone has 0 links after 70 s, while the 2 others are linked. Without its cellular interface (--control): linked in
about 2 s. With --two-lans, a laptop on two such LANs links on only one, and the members of the other stay apart.
Cause: LocalAddresses.readInterfaces lists a link-local IPv6 address only if the device has no other address, and then only the
first. LanAnnouncer passes that list to MdnsDiscovery, which neither announces nor listens on the other interfaces.
Fix: Give MdnsDiscovery one address of every multicast interface, a link-local one if that interface has no other.
"""

from __future__ import annotations

import sys

from netlab import IS_CONTROL, Host, Lab, LabNode, run_case, start_all
from network_support import attach_cellular, create_offline_lan, guard_setup, require_one_component


def add_phones(lab: Lab, site: Host, phone_count: int) -> list[LabNode]:
    """Adds phones that have only a link-local IPv6 address on site."""
    phones = [lab.add_private_node(f"phone{len(lab.nodes)}", site) for _ in range(phone_count)]
    for phone in phones:
        phone.host.run_script("ip -4 address flush dev wlan0")
    return phones


def run_second_interface(lab: Lab) -> str:
    with guard_setup():
        device, *_ = add_phones(lab, create_offline_lan(lab, "site"), 3)
        if "--two-lans" in sys.argv:
            other_site = create_offline_lan(lab, "other")
            add_phones(lab, other_site, 2)
            lab.attach_to_router(device.host, other_site, "eth0")
            device.host.run_script("ip -4 address flush dev eth0")
        elif not IS_CONTROL:
            attach_cellular(lab, device)
        start_all(lab.nodes)
    return require_one_component(lab.nodes, "all started")


if __name__ == "__main__":
    sys.exit(run_case(run_second_interface))

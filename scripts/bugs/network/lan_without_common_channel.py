#!/usr/bin/env python3
"""Only a common LAN joins two sites, and its two devices follow different channels; after an outage of that LAN they never
link again, so the sites stay apart.

Kind: promise
Trigger: ordinary fault
Promise: B17, M1, M2, M21
Got: Two components 70 s after the outage. If the two devices share a channel (--control): one component.
Cause: ContactClient.dialLanContacts drops a known contact whose channels are disjoint from LanLinks.listChannelsNeedingLink, and
onJoinAccepted links only to a carrier of such a channel. So the two compare roots only when they first meet.
Otherwise only roots and their backups probe LAN contacts, and they are not on the common LAN.
Fix: On a LAN without any link, link to any member, whatever its channels.
"""

from __future__ import annotations

import sys
import time

from lan_between_full_sites import set_partition
from netlab import CHANNEL, IS_CONTROL, Lab, run_case, start_all, wait_until_connected
from network_support import create_offline_lan, guard_setup, require_one_component

OUTAGE_S = 40  # By then the links across the common LAN have closed.


def run_lan_without_common_channel(lab: Lab) -> str:
    with guard_setup():
        sites = []
        cable = create_offline_lan(lab, "cable")
        for name in ("east", "west"):
            router = lab.create_router(f"{name}-nat")
            gateway = lab.add_private_node(f"{name}0", router, channels=(name, CHANNEL) if IS_CONTROL else (name,))
            devices = [lab.add_private_node(f"{name}{index}", router, channels=(name, CHANNEL)) for index in (1, 2)]
            sites.append([lab.add_contact(name), gateway, *devices])
            lab.attach_to_router(gateway.host, cable, "eth0")
            gateway.host.run_script(f"ip route replace default via {router.lan_prefix}.1")
        set_partition(lab, *([contact.host.address, gateway.router.address] for contact, gateway, *_ in sites))
        start_all(lab.nodes)
        wait_until_connected(lab.nodes)
        cable.run_script("ip link set lan0 down")
        time.sleep(OUTAGE_S)
        cable.run_script("ip link set lan0 up")
    return require_one_component(lab.nodes, "the common LAN returned")


if __name__ == "__main__":
    sys.exit(run_case(run_lan_without_common_channel))

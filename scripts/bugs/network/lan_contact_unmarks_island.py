#!/usr/bin/env python3
"""A tablet at a site without an uplink is started with the site's laptop as its contact, and follows another channel. A phone's syncs
there return caughtUp at once, confirmed by the laptop, although its cellular link reaches the holders.

Kind: wrong answer
Trigger: plain use
Promise: C3, G11
Got: Three syncs in a row return caughtUp=true after about 0.1 s with 0 of 20 messages, which were saved 31 s earlier. If the tablet has the
fleet's contact (--control), the first sync returns with all 20.
Cause: LanEntry.updateDistance sets the exit distance of a member whose contacts are all on its LAN to 0, and its heartbeats announce
that as a link beyond the LAN. So the laptop, which knows a distant contact, is not LAN-only and does not mark its claims.
Fix: Let hasOnlyLanContacts exempt only the member itself and peers without a distant contact.
"""

import sys

from cellular_site_support import add_cellular_phone, require_truthful_syncs, save_missed_messages
from netlab import IS_CONTROL, add_base_nodes, run_case, start_connected, wait_until_connected
from network_support import create_offline_lan, guard_setup


def run_lan_contact_unmarks_island(lab) -> str:
    """--control gives the tablet the fleet's contact."""
    with guard_setup():
        office = add_base_nodes(lab)
        site = create_offline_lan(lab, "site")
        laptop = lab.add_private_node("site-laptop", site, device_class="laptop")
        phone = add_cellular_phone(lab, "phone", site)
        start_connected(lab.nodes)
        phone.set_online(False)
        tablet = lab.add_private_node("site-tablet", site, channels=["other-crew"])
        tablet.contact_addresses = None if IS_CONTROL else [laptop.udp_address]
        tablet.start_process()
        wait_until_connected([laptop, tablet])
        save_missed_messages(office[1], [laptop])
    return require_truthful_syncs(phone)


if __name__ == "__main__":
    sys.exit(run_case(run_lan_contact_unmarks_island))

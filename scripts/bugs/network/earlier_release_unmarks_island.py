#!/usr/bin/env python3
"""One device at a site without an uplink still runs release 0.2.0, and follows another channel. A phone's syncs there return
caughtUp at once, confirmed by the site's upgraded devices, although its cellular link reaches the holders.

Kind: wrong answer
Trigger: plain use during an upgrade
Promise: C3, G11
Got: Three syncs in a row return caughtUp=true after about 0.1 s with 0 of 20 messages, which were saved 31 s earlier. If that device runs
this build (--control), the first sync returns with all 20 after 1.4 s.
Cause: The heartbeats of 0.2.0 lack exit_distance, which Heartbeat.readFrom reads as 0: a link beyond the LAN. LanEntry.readLinks passes
that on, so no upgraded device of the site is LAN-only or marks its claims, in any channel.
Fix: Send the distance plus 1, and let a peer without the field count as no exit.
"""

import os
import sys
from pathlib import Path

from cellular_site_support import add_cellular_phone, require_truthful_syncs, save_missed_messages
from netlab import IS_CONTROL, add_base_nodes, run_case, start_all, wait_until_connected
from network_support import create_offline_lan, guard_setup


def run_earlier_release_unmarks_island(lab) -> str:
    """--control runs that device on this build too."""
    with guard_setup():
        office = add_base_nodes(lab)
        site = create_offline_lan(lab, "site")
        laptop = lab.add_private_node("site-laptop", site, device_class="laptop")
        phone = add_cellular_phone(lab, "phone", site)
        start_all(lab.nodes)
        lab.launcher = lab.launcher if IS_CONTROL else Path(os.environ["BALTIC_0_2_0"])
        lab.add_private_node("site-tablet", site, channels=["other-crew"]).start_process()
        wait_until_connected(lab.nodes)
        phone.set_online(False)
        save_missed_messages(office[1], [laptop])
    return require_truthful_syncs(phone)


if __name__ == "__main__":
    sys.exit(run_case(run_earlier_release_unmarks_island))

#!/usr/bin/env python3
"""An on-demand phone with a working cellular link opens a channel at a site without an uplink. Its newest page is `complete`, and
lacks the fleet's saved messages, although their holders are in reach.

Kind: wrong answer
Trigger: plain use
Promise: G9, O10
Got: The first page after the connect is complete=true with 0 of 20 messages, after 0.1 s. They were saved 31 s earlier. With the site's
devices offline (--control), it has all 20 after 0.7 s.
Cause: PageFetcher.isCurrentHolder reads ChannelPeer.isCaughtUp without ChannelPeer.isLanOnly or the LanState, and PATH_ORDER prefers
the laptop with the shortest round trip. Only SyncStateMachine ignores marked claims.
Fix: Apply the rule of SyncStateMachine.isComparedSeed in PageFetcher.
"""

import json
import sys
import time

from cellular_site_support import MESSAGE_COUNT, SYNC_COUNT, add_cellular_phone, save_missed_messages
from cluster import CheckError
from netlab import CHANNEL, IS_CONTROL, add_base_nodes, run_case, start_connected
from network_support import create_offline_lan, guard_setup


def run_islanded_holder_completes_page(lab) -> str:
    """--control disconnects the site's devices."""
    with guard_setup():
        office = add_base_nodes(lab)
        site = create_offline_lan(lab, "site")
        site_nodes = [lab.add_private_node("site-laptop", site, device_class="laptop"), lab.add_private_node("site-tablet", site)]
        phone = add_cellular_phone(lab, "phone", site, channels=[])
        start_connected(lab.nodes)
        phone.call_api("PUT", f"/v1/channels/{CHANNEL}?priority=on-demand")
        phone.set_online(False)
        save_missed_messages(office[1], site_nodes)
        for node in site_nodes:
            node.set_online(not IS_CONTROL)
    results = []
    for _ in range(SYNC_COUNT):
        start_time = time.monotonic()
        phone.set_online(True)
        for _ in range(2):
            page = json.loads(phone.call_api("GET", f"/v1/channels/{CHANNEL}/history?preview=true").body)
            results.append((page["complete"], len(page["messages"]), time.monotonic() - start_time))
            time.sleep(4)
        phone.set_online(False)
        time.sleep(5)
    summary = "; ".join(f"complete={is_complete} with {count} after {elapsed_s:.2f} s" for is_complete, count, elapsed_s in results)
    if any(is_complete and count < MESSAGE_COUNT for is_complete, count, _ in results):
        raise CheckError(f"a complete page lacks some of the {MESSAGE_COUNT} saved messages: {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_islanded_holder_completes_page))

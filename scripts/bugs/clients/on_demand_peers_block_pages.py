#!/usr/bin/env python3
"""Four laptops hold a channel that 200 online phones follow on demand; a tenth of the phones never get a page.

Kind: hang
Trigger: plain use
Promise: G9 and docs/budgets.md: with a preview, a page that a limited device lacks is fetched from a peer.
Got: The same 18 to 34 phones get an empty page after 5 s in each of 8 reads over 49 s, while the others have theirs in about 0.3 s. Each laptop has its
maximum of 63 links. With 60 phones (--control), every page arrives. If the four holders are phones, 80 on-demand phones are enough.
Cause: Links to on-demand peers count toward the channel's degree (DegreeController.countLinks), and PageFetcher.isSource excludes those peers.
PageFetcher.sendRequest calls requestLink, but that offer has a low priority, which a full laptop refuses, so the new links go to other on-demand
phones, up to MAX_INCREMENTED_TARGET. The laptops keep the links of phones that have several.
Fix: Do not count on-demand peers toward a channel's degree while a page waits, and link with a high priority if no source is linked.
"""

from __future__ import annotations

import sys
import time

from clients_support import CHANNEL, IS_CONTROL, require_promise, run_case
from cluster import Cluster
from crowd_support import start_crowd, start_holders

PHONE_COUNT = 60 if IS_CONTROL else 200
READ_COUNT = 8


def run_scenario(cluster: Cluster) -> str:
    holders = start_holders(cluster, are_laptops=True)
    crowd = start_crowd(cluster, PHONE_COUNT, "ON_DEMAND")
    starved_indexes = set(range(PHONE_COUNT))
    start_time = time.monotonic()
    for _ in range(READ_COUNT):
        crowd.send_command(CHANNEL)
        pages = [text.split(",") for text in crowd.read_value("pages").split()]
        empty_indexes = {index for index, (message_count, _, _) in enumerate(pages) if message_count == "0"}
        median_ms = sorted(int(duration_ms) for _, _, duration_ms in pages)[PHONE_COUNT // 2]
        print(f"{len(empty_indexes)} empty pages; median {median_ms} ms; links of the laptops: {[len(holder.get_status()['links']) for holder in holders]}")
        starved_indexes &= empty_indexes
        time.sleep(1)
    summary = f"{len(starved_indexes)} of {PHONE_COUNT} phones got only empty pages in {READ_COUNT} reads over {time.monotonic() - start_time:.0f} s"
    require_promise(not starved_indexes, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

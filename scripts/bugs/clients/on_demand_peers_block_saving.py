#!/usr/bin/env python3
"""Four laptops hold a channel that 200 online phones follow on demand; a further phone's post stays `stored`, and its syncs time out.

Kind: hang
Trigger: plain use
Promise: G8, G11, S3, S4: posting in an on-demand channel works as usual, and docs/budgets.md asks only for three members online without a limit.
Got: Each of 4 syncs ends after 25 s with the post unsaved, although all four laptops have it. The phone has 10 links, one of them to a laptop.
With 80 phones, the laptops are full too, and some runs fail. If the 200 phones fetch the channel (--control), each sync takes under 2 s.
Cause: Links to on-demand peers count toward the channel's degree (DegreeController.countLinks), although they acknowledge nothing. Full laptops refuse
the offers of ReplicaPlacement.recruitHolders, whose links then go to other on-demand phones, up to MAX_INCREMENTED_TARGET. The one linked laptop passes each
REPLICATE to three random peers (ReplicaAcknowledger.forwardRequest), mostly on-demand phones, and SaveTracker.retryBatches drops relayed acknowledgements each second.
Fix: Forward a REPLICATE only to holders, and neither count nor select limited members for a request of holders.
"""

from __future__ import annotations

import sys
import time

from budget_support import follow_channel, sync_channels
from clients_support import CHANNEL, IS_CONTROL, enroll_device, require_promise, run_case
from cluster import Cluster
from crowd_support import count_holder_links, start_crowd, start_holders

PHONE_COUNT = 200
SESSION_COUNT = 4


def run_scenario(cluster: Cluster) -> str:
    holders = start_holders(cluster, are_laptops=True)
    start_crowd(cluster, PHONE_COUNT, "NORMAL" if IS_CONTROL else "ON_DEMAND")
    phone = enroll_device(cluster)
    unsaved_count = 0
    for _ in range(SESSION_COUNT):
        phone.start_process(offline=True)
        follow_channel(phone, priority="on-demand", max_bytes=160_000_000)
        message = phone.post_message(CHANNEL, wait="stored")
        start_time = time.monotonic()
        result = sync_channels(phone)
        duration_s = time.monotonic() - start_time
        copy_count = sum(any(record.id == message.id for record in holder.read_stream(CHANNEL)) for holder in holders)
        link_counts = f"{len(phone.get_status()['links'])} links, {count_holder_links(phone, holders)} to laptops"
        print(f"sync of {duration_s:.1f} s: {result}; {link_counts}; {copy_count} laptops have the post")
        unsaved_count += result["unsavedCount"] > 0
        phone.set_online(False)
        phone.stop_process()
    summary = f"{unsaved_count} of {SESSION_COUNT} syncs of 25 s ended with an unsaved post"
    require_promise(unsaved_count == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

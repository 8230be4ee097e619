#!/usr/bin/env python3
"""A metered phone unfollows a busy channel between short syncs; each later sync still downloads and stores that channel's new messages.

Kind: promise
Trigger: plain use
Promise: docs/replication.md, by which a former follower without unsaved posts becomes an archive; G14
Got: Eight syncs stored 2 to 3 MB of the 8 MB that were posted after the unfollow. The control stores none.
Cause: Only ChannelTable.runMaintenance closes a FORMER_FOLLOWER's channel. It runs in the tick, and a sync of under 0.5 s has none.
    For the same reason an `evict` that has timed out offline never continues.
Fix: Update the role at the unfollow, and when the last link closes.
"""

import json
import sys
import time

from audit_client import get_channel_path
from netlab import IS_CONTROL, Lab, LabNode
from order_support import BOTH_CHANNELS, JOBS, add_laptops, post_backlog, require_promise, require_setup, run_script, start_current

SESSION_COUNT = 8
PAYLOAD_BYTES = 50_000


def count_segment_bytes(node: LabNode) -> int:
    return sum(path.stat().st_size for path in node.store_directory.rglob("*.segment"))


def run_short_syncs_fetch_unfollowed_channel(lab: Lab) -> str:
    """--control stays online for 3 s after the unfollow."""
    laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    phone = lab.add_private_node("phone", channels=BOTH_CHANNELS)
    start_current(lab.nodes)
    phone.call_api("PUT", "/v1/metered")
    phone.set_online(IS_CONTROL)
    phone.call_api("DELETE", get_channel_path(JOBS))
    time.sleep(3)
    phone.set_online(False)
    for _ in range(SESSION_COUNT):
        post_backlog(laptops[0], JOBS, 20, PAYLOAD_BYTES)
        reply = json.loads(phone.call_api("POST", "/v1/sync").body)
        phone.set_online(False)
        require_setup(reply["caughtUp"] and reply["unsavedCount"] == 0, f"the sync returned {reply}")
    summary = f"after {SESSION_COUNT} syncs the phone stores {count_segment_bytes(phone)} bytes of messages that were posted after its unfollow"
    require_promise(count_segment_bytes(phone) < PAYLOAD_BYTES, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_short_syncs_fetch_unfollowed_channel))

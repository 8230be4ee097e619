#!/usr/bin/env python3
"""A device loses a channel's log but not its `state`, and restarts within 15 s of its return; it then prunes posts that are a minute old.

Kind: loss
Trigger: rare fault
Promise: R3, B14
Got: Under a period of 5 days, the device deleted five saved posts, of which it was a holder, about 20 s after it had acknowledged them.
With the other members away, a new follower got none of them.
Cause: HoldingTimes.limitCheckpoints lowers the stored positions to the shorter log only in memory, and LogPruner first writes them after
15 s online. The next process reads the old checkpoint again, and limits it to the log that has grown meanwhile, so the new records count
as held since the old time. `--long-session`, with 20 s before the restart, passes.
Fix: Write and sync the lowered checkpoints before the log takes a record.
"""

import sys
import time

from audit_client import get_progress, post_text
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import (
    PRUNER_DELAY_S, count_texts, describe_progress, poll_condition, require_promise, restart_days_later, run_case, set_retention,
    stop_nodes, wait_until_pruned,
)

DAY_COUNT = 5


def run_scenario(lab: Lab) -> str:
    device, *peers = members = [lab.add_contact(f"member{index}") for index in range(4)]
    author = peers[0]
    start_connected(members)
    set_retention(lab, author, DAY_COUNT)
    for index in range(40):
        post_text(author, CHANNEL, f"old-{index}")
    follower = lab.add_contact("follower")
    time.sleep(PRUNER_DELAY_S)
    device.stop_process()
    restart_days_later(lab, peers, DAY_COUNT + 2)
    wait_until_pruned(peers)
    if not IS_CONTROL:
        for pattern in ("0*.segment", "*.index", "checkpoint"):
            for path in device.store_directory.glob(f"channel-*/{pattern}"):
                path.unlink()
    device.start_process()
    wait_until_connected(members)
    texts = [f"new-{index}" for index in range(5)]
    for text in texts:
        post_text(author, CHANNEL, text)
    require_condition(count_texts(device, texts) == len(texts), "the device lacks the new posts")
    if "--long-session" in sys.argv:
        time.sleep(20)
    device.stop_process()
    device.start_process()
    poll_condition(lambda: count_texts(device, texts) < len(texts), 30)
    stop_nodes(peers)
    follower.start_process()
    poll_condition(lambda: count_texts(follower, texts) == len(texts), 30)
    summary = (
        f"the holder has {count_texts(device, texts)} of {len(texts)} new saved posts "
        f"(floorOffset={get_progress(device, CHANNEL)['floorOffset']}), "
        f"and a new follower {count_texts(follower, texts)} ({describe_progress(follower)})"
    )
    require_promise(count_texts(device, texts) == len(texts), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

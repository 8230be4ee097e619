#!/usr/bin/env python3
"""A channel's only remaining follower uses `since` or has paused it; its holders are retired as documented, nobody copies it, and the saved posts are lost.

Kind: loss
Trigger: plain use
Promise: P22, S12, S9, C12
Got: Each holder showed 0 under UNSAVED and was retired 60 s after the previous one, with three other laptops online. A new follower
then had 0 of 5 saved posts. With --paused the follower is paused instead, and the result is the same.
Cause: ChannelDirectory.isScarce and ArchiveRecruiter.recruitReplica leave the copy to any carrier of the channel.
ReplicaPlacement.runMaintenance recruits nobody on a carrier that has a `since` or is not caught up, and nothing on an archive.
Fix: Ignore the carriers that are outside the channel's upper holder scope, in the directory and in ArchiveRecruiter.
"""

import sys
import time

from audit_client import follow_channel, get_channel_path, get_time_ms, post_text, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import check_retirement, read_unsaved_count, run_case

RETIREMENT_INTERVAL_S = 60


def run_scenario(lab: Lab) -> str:
    author, *holders = crew = [lab.add_contact(f"crew{index}") for index in range(4)]
    start_connected(crew)
    texts = [f"report-{index}" for index in range(5)]
    for text in texts:
        post_text(author, CHANNEL, text)
    for member in crew:
        wait_for_count(member, CHANNEL, len(texts))
    time.sleep(20)  # The holders record that they had the posts before `since`.
    successors = [lab.add_contact(f"successor{index}", channels=()) for index in range(3)]
    phone = lab.add_private_node("phone", channels=())
    start_all([*successors, phone])
    wait_until_connected(lab.nodes)
    if not IS_CONTROL:
        follow_channel(phone, CHANNEL, **({"priority": "paused"} if "--paused" in sys.argv else {"since": get_time_ms()}))
    time.sleep(5)
    for member in crew:
        member.call_api("DELETE", get_channel_path(CHANNEL))
    for holder in holders:
        if unsaved_count := read_unsaved_count(holder):
            return f"status shows {unsaved_count} under UNSAVED, so {holder.name} is not retired"
        holder.stop_process()
        time.sleep(RETIREMENT_INTERVAL_S)
    return check_retirement(author, successors[0], texts)


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

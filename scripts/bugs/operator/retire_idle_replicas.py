#!/usr/bin/env python3
"""A channel's three replicas are retired as documented, 30 to 60 minutes after its last follower has left; nobody copies it, and its saved posts are lost.

Kind: loss
Trigger: plain use
Promise: P22, S12
Got: Each replica showed 0 under UNSAVED and was retired 60 s after the previous one, with three new laptops online. A new follower then
had 0 of 5 saved posts and was `current`. The control retires them at once.
Cause: In ReplicaPlacement.runMaintenance a replica recruits only in the first half of IDLE_MILLIS, but carries the channel for all of
it. In the second half it is no archive either, and as a carrier it keeps ChannelDirectory.isScarce false for every archive.
Fix: Archive an idle replica when it stops recruiting, or let it recruit with the kind UNFOLLOWED until it is archived.

libfaketime advances both clocks of the replicas by the idle time. With --real-time the script waits instead, which takes 35 minutes.
"""

import sys
import time

from audit_client import post_text, set_clock_offset
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import check_retirement, read_unsaved_count, run_case

IS_REAL_TIME = "--real-time" in sys.argv
IDLE_TIME_S = 1830
RETIREMENT_INTERVAL_S = 60


def run_scenario(lab: Lab) -> str:
    author = lab.add_contact("author")
    *replicas, last_replica = [lab.add_contact(f"replica{index}", channels=()) for index in range(3)]
    clock_path = lab.directory / "clock"
    clock_path.write_text("+0")
    for replica in [] if IS_REAL_TIME else [*replicas, last_replica]:
        set_clock_offset(replica, 0)
        replica.command_prefix = [word for word in replica.command_prefix if not word.startswith(("FAKETIME=", "FAKETIME_DONT_FAKE"))]
        replica.command_prefix += [f"FAKETIME_TIMESTAMP_FILE={clock_path}", "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=0"]
    start_connected(lab.nodes)
    texts = [f"report-{index}" for index in range(5)]
    for text in texts:
        post_text(author, CHANNEL, text)
    author.stop_process()
    time.sleep(20)  # The replicas close their links to the author.
    if IS_REAL_TIME and not IS_CONTROL:
        time.sleep(IDLE_TIME_S)
    elif not IS_CONTROL:
        clock_path.write_text(f"+{IDLE_TIME_S}")
    time.sleep(5)
    successors = [lab.add_contact(f"successor{index}", channels=()) for index in range(3)]
    start_all(successors)
    wait_until_connected([*replicas, last_replica, *successors], 60)
    for replica in replicas:
        if unsaved_count := read_unsaved_count(replica):
            return f"status shows {unsaved_count} under UNSAVED, so {replica.name} is not retired"
        replica.stop_process()
        time.sleep(RETIREMENT_INTERVAL_S)
    return check_retirement(last_replica, successors[0], texts)


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

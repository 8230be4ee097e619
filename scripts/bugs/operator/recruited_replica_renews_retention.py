#!/usr/bin/env python3
"""A laptop copies the archive of an unfollowed channel under retention and is shut down; after the period it starts and passes the expired posts to another laptop.

Kind: promise
Trigger: plain use
Promise: docs/retention.md: "Those copies expire about two periods after the post at the latest."
Got: With a period of 10 days, a laptop got its first copy on day 18, and a new follower read all 5 posts on day 27.
Cause: LogAgeCheck guards only the archive's request. The recruited laptop has the role REPLICA, which ChannelTable restores at a start with
    new idle timers, and ReplicaPlacement.runMaintenance recruits with Kind.UNFOLLOWED without an age check. Each new replica can repeat that.
Fix: Apply the age check to Kind.UNFOLLOWED too.
"""

import sys
import time

from audit_client import DAY_S, follow_channel, get_channel_path, post_text, set_clock_offset
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_connected
from operator_support import (
    PRUNER_DELAY_S, add_phones, list_segments, poll_condition, require_promise, run_case, set_retention, stop_nodes,
    try_read_texts,
)

PERIOD_DAY_COUNT = 10
COPY_TIMEOUT_S = 45


def run_scenario(lab: Lab) -> str:
    """--control keeps the first laptop offline on day 9."""
    holders = [lab.add_contact("author", device_class="phone"), *add_phones(lab, "phone", 3)]
    first_laptop, second_laptop = (lab.add_contact(f"laptop{index}", channels=()) for index in range(2))
    witnesses = [lab.add_contact(f"witness{index}", device_class="phone", channels=()) for index in range(2)]  # They confirm the clock.
    start_connected(holders)
    set_retention(lab, holders[0], PERIOD_DAY_COUNT)
    texts = [f"report-{index}" for index in range(5)]
    for text in texts:
        post_text(holders[0], CHANNEL, text)
    time.sleep(PRUNER_DELAY_S)
    for node in holders:
        node.call_api("DELETE", get_channel_path(CHANNEL))
        node.channels = ()

    def has_copy(node: LabNode) -> bool:
        return any(texts[-1].encode() in path.read_bytes() for path in list_segments(node))

    def restart_on_day(day_index: int, nodes: list[LabNode]) -> None:
        stop_nodes([node for node in lab.nodes if node.process])
        for node in lab.nodes:
            set_clock_offset(node, day_index * DAY_S)
        start_connected(nodes)

    restart_on_day(9, holders[:3] + ([] if IS_CONTROL else [first_laptop]))
    poll_condition(lambda: IS_CONTROL or has_copy(first_laptop), COPY_TIMEOUT_S)
    time.sleep(2)
    restart_on_day(18, [*witnesses, first_laptop, second_laptop])
    poll_condition(lambda: has_copy(second_laptop), COPY_TIMEOUT_S)
    time.sleep(2)
    restart_on_day(27, [*witnesses, second_laptop])
    time.sleep(PRUNER_DELAY_S + 5)
    follow_channel(second_laptop, CHANNEL)
    poll_condition(lambda: try_read_texts(second_laptop), 5)
    message_count = len(try_read_texts(second_laptop))
    summary = f"on day 27 of a period of {PERIOD_DAY_COUNT} days, a laptop that first started on day 18 reads {message_count} posts of day 0"
    require_promise(message_count == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

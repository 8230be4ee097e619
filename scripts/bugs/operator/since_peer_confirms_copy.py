#!/usr/bin/env python3
"""The last holder of saved posts follows with `since`; a peer with the same `since` lacks them and counts as its copy, so UNSAVED shows 0, and retiring it loses them.

Kind: loss
Trigger: ordinary fault
Promise: P22, S9
Got: The holder showed 0 under UNSAVED in every row, and was retired. A new follower then had 0 of the 5 posts. In the control the
peer's `since` is later, and the holder shows `?`.
Cause: CopyTracker.hasCopy compares only the version vectors and the two values of `since`. A device keeps what it had before it set
`since`, and always its own feed, while the peer has a floor for those messages and the same vector.
Fix: Confirm no copy at a peer whose history starts after 0, or compare the floors too.
"""

import sys
import time

from audit_client import follow_channel, get_channel_path, get_time_ms, post_text, wait_for_count, wait_until_current
from cluster import CATCH_UP_TIMEOUT_S
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import count_texts, poll_condition, require_promise, run_case, stop_nodes
from retire_holders_together import is_shown_as_saved


def run_scenario(lab: Lab) -> str:
    holder = lab.add_contact("holder", device_class="phone")
    first_author, second_author, *_ = others = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    texts = [f"report-{index}" for index in range(5)]
    for text in texts:
        post_text(first_author, CHANNEL, text)
    wait_for_count(holder, CHANNEL, len(texts))
    holder.call_api("DELETE", get_channel_path(CHANNEL))
    time.sleep(3)
    post_text(second_author, CHANNEL, "excluded")
    time.sleep(3)  # A node samples its holding times once a second.
    since_ms = get_time_ms()
    peer = lab.add_contact("peer", device_class="phone", channels=())
    start_all([peer])
    wait_until_connected(lab.nodes)
    follow_channel(holder, CHANNEL, since=since_ms)
    follow_channel(peer, CHANNEL, since=since_ms + (1000 if IS_CONTROL else 0))
    for node in (holder, peer):
        wait_until_current(node, CHANNEL)
    stop_nodes(others)  # These devices are lost.
    time.sleep(25)
    if not is_shown_as_saved(holder):
        return "status shows no 0 under UNSAVED, so the device is not retired"
    holder.stop_process()
    reader = lab.add_contact("reader")
    start_all([reader])
    poll_condition(lambda: count_texts(reader, texts) == len(texts), CATCH_UP_TIMEOUT_S)
    summary = f"the holder was retired with 0 under UNSAVED, and a new follower has {count_texts(reader, texts)} of {len(texts)} saved posts"
    require_promise(count_texts(reader, texts) == len(texts), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

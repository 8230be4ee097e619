#!/usr/bin/env python3
"""One laptop remains of the holders of an unfollowed channel with a retention period; no online laptop copies it, so its loss without `baltic retire` loses saved posts.

Kind: promise
Trigger: rare fault
Promise: S12
Got: After 90 s with two empty laptops online and the loss of the last holder, a new follower had 0 of 5 saved posts. UNSAVED had shown `?`.
Cause: ArchiveRecruiter asks no laptop under a retention period, because each copy would start the period again.
Fix: A copy needs its source's holding time, but no peer may shorten a period.
"""

import sys

from audit_client import follow_channel, get_channel_path, post_text
from cluster import CATCH_UP_TIMEOUT_S
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import poll_condition, require_promise, run_case, set_retention, stop_nodes, try_read_texts

COPY_TIMEOUT_S = 90  # A departure takes up to 40 s to notice.


def run_scenario(lab: Lab) -> str:
    author, *others = holders = [lab.add_contact(f"holder{index}") for index in range(4)]
    start_connected(holders)
    if not IS_CONTROL:
        set_retention(lab, author, 30)
    texts = [f"report-{index}" for index in range(5)]
    for text in texts:
        post_text(author, CHANNEL, text)
    for node in holders:
        node.call_api("DELETE", get_channel_path(CHANNEL))
    successors = [lab.add_contact(f"successor{index}", channels=()) for index in range(2)]
    start_all(successors)
    wait_until_connected(lab.nodes)
    stop_nodes(others)

    def has_copy() -> bool:
        return any(texts[-1].encode() in path.read_bytes() for node in successors for path in node.store_directory.glob("channel-*/*.segment"))

    poll_condition(has_copy, COPY_TIMEOUT_S)
    author.stop_process()
    reader = successors[0]
    follow_channel(reader, CHANNEL)
    poll_condition(lambda: try_read_texts(reader) == texts, CATCH_UP_TIMEOUT_S)
    summary = f"a new follower has {len(try_read_texts(reader))} of {len(texts)} saved posts"
    require_promise(try_read_texts(reader) == texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""An operator retires all four holders of an unfollowed channel with a retention period at once, with only phones left, and its saved posts are lost.

Kind: loss
Trigger: plain use
Promise: P22, S12
Got: Each of the four showed 0 under UNSAVED. A new follower then had 0 of 5 saved posts and was `current`.
Cause: UNSAVED counted only own posts. An archive is copied only to laptops, 40 s after a departure, and never under a retention period.
Fix: UNSAVED is `?` without a confirmed copy, and `baltic retire` has three members that are not retiring acknowledge each log.
"""

import sys

from audit_client import add_laptop, follow_channel, get_channel_path, post_text
from cluster import CATCH_UP_TIMEOUT_S, map_concurrently
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_all, start_connected, wait_until_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli, set_retention, stop_nodes, try_read_texts


def is_shown_as_saved(node: LabNode) -> bool:
    """Returns whether each row of `baltic status` has 0 under UNSAVED."""
    header, *rows = run_cli(node, "status").stdout.split("\n\n")[1].splitlines()
    column_index = header.split().index("UNSAVED")
    return all(row.split()[column_index] == "0" for row in rows if row.startswith(" "))


def retire_device(node: LabNode) -> None:
    if not is_shown_as_saved(node):
        result = run_cli(node, "retire", "--timeout-s", "90")
        require_promise(result.returncode == 0, f"retire exited with code {result.returncode}: {result.stderr}")


def run_retire_holders_together(lab: Lab) -> str:
    author = lab.add_contact("author")
    holders = [author, *(add_laptop(lab, f"holder{index}", (CHANNEL,)) for index in range(3))]
    start_connected(holders)
    set_retention(lab, author, 30)
    texts = [f"report-{index}" for index in range(5)]
    for text in texts:
        post_text(author, CHANNEL, text)
    for node in holders:
        node.call_api("DELETE", get_channel_path(CHANNEL))
    reader = lab.add_contact("reader", device_class="phone", channels=())
    start_all([reader, *add_phones(lab, "phone", 2, ())])
    wait_until_connected(lab.nodes)
    if not IS_CONTROL:
        map_concurrently(retire_device, holders)
        stop_nodes(holders)
    follow_channel(reader, CHANNEL)
    poll_condition(lambda: try_read_texts(reader) == texts, CATCH_UP_TIMEOUT_S)
    summary = f"a new follower has {len(try_read_texts(reader))} of {len(texts)} saved posts"
    require_promise(try_read_texts(reader) == texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_retire_holders_together))

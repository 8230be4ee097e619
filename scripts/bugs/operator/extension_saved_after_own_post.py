#!/usr/bin/env python3
"""The operator follows a channel, posts a notice and extends its retention while the holders are offline; `set-retention` exits with 0, and they prune.

Kind: loss
Trigger: plain use
Promise: docs/retention.md: an extension exits with 0 "only once three other members that hold the log have synced it"; B1.
Got: Exit code 0 although the node has never received the earlier policy that the new one names. On day 2 of the confirmed 30-day period all
  four holders had pruned every saved post. Without the notice (--control), the command exits with 1.
Cause: StatementSaver.hasMissedHolders applies only while the last offset is 0. One own post ends that, and its three recruits then count as
  holders of the log.
Fix: Count no holder while a named record is absent, unless the node has had that policy; an own message is no evidence of a holder.
"""

import sys
import time

from audit_client import DAY_S, follow_channel, post_text, set_clock_offset, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import (
    PRUNER_DELAY_S, count_texts, get_floor, poll_condition, require_promise, run_case, run_cli, set_retention, stop_nodes,
)


def run_scenario(lab: Lab) -> str:
    """--control omits the notice."""
    holders = [lab.add_contact(f"holder{index}") for index in range(4)]
    office = [lab.add_contact(f"office{index}", channels=()) for index in range(4)]
    start_connected(holders)
    texts = [f"post-{index}" for index in range(10)]
    for text in texts:
        post_text(holders[0], CHANNEL, text)
    set_retention(lab, holders[0], 1)
    time.sleep(PRUNER_DELAY_S + 5)
    stop_nodes(holders)
    start_all(office)
    wait_until_connected([node for node in lab.nodes if node.process is not None])
    follow_channel(office[0], CHANNEL)
    wait_until_current(office[0], CHANNEL)
    if not IS_CONTROL:
        post_text(office[0], CHANNEL, "notice: posts are now kept for 30 days")
    time.sleep(5)
    result = run_cli(office[0], "channel", "set-retention", CHANNEL, "--days", "30", "--deployment", str(lab.directory / "authority"))
    if result.returncode != 0:
        return f"set-retention exited with {result.returncode}"
    stop_nodes([node for node in lab.nodes if node.process is not None])
    for node in holders:
        set_clock_offset(node, 2 * DAY_S)
    start_connected(holders)
    poll_condition(lambda: all(get_floor(node)["floorOffset"] for node in holders), PRUNER_DELAY_S + 20)
    counts = [count_texts(node, texts) for node in holders]
    summary = f"set-retention --days 30 exited with {result.returncode}; on day 2 the holders have {counts} of {len(texts)} saved posts"
    require_promise(all(counts), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

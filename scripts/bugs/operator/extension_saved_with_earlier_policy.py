#!/usr/bin/env python3
"""The operator sets a new channel's period, is offline during its posts, and extends the period while the holders are offline; the command exits with 0, and they prune.

Kind: loss
Trigger: plain use
Promise: docs/retention.md: an extension exits with 0 "only once three other members that hold the log have synced it"; B1.
Got: Exit code 0 although no member with a message had the extension. On day 2 of the confirmed 30-day period all four holders had pruned
  every saved post.
Cause: The node has the earlier policy and an empty log, so StatementSaver.hasMissedHolders is false, and three recruits with empty logs count.
  It ignores the members that acknowledged the earlier policy.
Fix: Also require acknowledgements from the unrevoked holders of the previous round, or report in the command that the confirmed log is empty.
"""

import sys
import time

from audit_client import DAY_S, follow_channel, post_text, set_clock_offset, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import (
    PRUNER_DELAY_S, count_texts, get_floor, poll_condition, require_promise, run_case, run_cli, set_retention, stop_nodes,
)


def run_scenario(lab: Lab) -> str:
    """--control keeps the holders online during the command."""
    holders = [lab.add_contact(f"holder{index}") for index in range(4)]
    office = [lab.add_contact(f"office{index}", channels=()) for index in range(4)]
    start_connected([*holders, office[0]])
    follow_channel(office[0], CHANNEL)
    wait_until_current(office[0], CHANNEL)
    set_retention(lab, office[0], 1)
    time.sleep(3)
    office[0].stop_process()
    texts = [f"post-{index}" for index in range(10)]
    for text in texts:
        post_text(holders[0], CHANNEL, text)
    time.sleep(PRUNER_DELAY_S + 5)
    if not IS_CONTROL:
        stop_nodes(holders)
    start_all(office)
    wait_until_connected([node for node in lab.nodes if node.process is not None])
    wait_until_current(office[0], CHANNEL)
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

#!/usr/bin/env python3
"""The operator follows a channel to extend its retention while the holders are offline; `set-retention` exits with 0, and they prune.

Kind: loss
Trigger: plain use
Promise: docs/retention.md: an extension exits with 0 "only once three other members that hold the log have synced it"; B1.
Got: Exit code 0 although no member with a message had the extension. On day 2 of the confirmed 30-day period all four holders had
  pruned every saved post.
Cause: StatementSaver.hasRequiredLog compares a peer with the submitting node's own log. That is empty, so three recruits with empty logs
  count as holders. The command has evidence of the contrary: the authority's directory has a policy that the node has never received.
Fix: Count no holder while the node lacks the newest policy that the authority has recorded, or while its log has neither a message nor a floor.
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
    start_connected(holders)
    texts = [f"post-{index}" for index in range(10)]
    for text in texts:
        post_text(holders[0], CHANNEL, text)
    set_retention(lab, holders[0], 1)
    time.sleep(PRUNER_DELAY_S + 5)
    if not IS_CONTROL:
        stop_nodes(holders)
    start_all(office)
    wait_until_connected([node for node in lab.nodes if node.process is not None])
    follow_channel(office[0], CHANNEL)
    wait_until_current(office[0], CHANNEL)
    for _ in range(2):  # The error message advises to repeat the command.
        result = run_cli(office[0], "channel", "set-retention", CHANNEL, "--days", "30", "--deployment", str(lab.directory / "authority"))
        print(f"exit code {result.returncode}: {result.stderr}")
        if result.returncode == 0:
            break
        time.sleep(5)  # The node recruits its holders meanwhile.
    if result.returncode != 0 and not IS_CONTROL:
        require_promise("the policy is not yet saved" in result.stderr, f"set-retention failed with {result.stderr!r}")
        return f"set-retention exited with {result.returncode}"
    stop_nodes([node for node in lab.nodes if node.process is not None])
    for node in holders:
        set_clock_offset(node, 2 * DAY_S)
    start_connected(holders)
    poll_condition(lambda: all(get_floor(node)["floorOffset"] for node in holders), PRUNER_DELAY_S + 20)
    counts = [count_texts(node, texts) for node in holders]
    summary = f"set-retention --days 30 exited with {result.returncode}; on day 2 the holders have {counts} of {len(texts)} saved posts"
    require_promise(all(count == len(texts) for count in counts), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

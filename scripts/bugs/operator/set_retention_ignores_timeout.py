#!/usr/bin/env python3
"""The only online follower of a channel extends its retention; `set-retention --timeout-s 60` exits with 1 at once, and says to connect the node.

Kind: wrong answer
Trigger: plain use
Promise: docs/retention.md: the command exits with 0 once three holders have the extension, and "otherwise with 1 after `--timeout-s`".
Got: Exit code 1 after about 1 s, with "no other member has confirmed it. Connect that node", on a node with three links. The policy was saved
  within a second.
Cause: SetRetentionCommand first calls requireConfirmation, and SpreadConfirmations.confirmStatements answers false at once without a peer in the
  channel. StatementSaver recruits its holders only afterwards.
Fix: For an extension, wait only for /retention/saved. For another policy, let the confirmation wait for a recruit.
"""

import json
import sys
import time

from audit_client import get_channel_path, post_text, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import require_promise, run_case, run_cli, set_retention, stop_nodes

TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    """--control lets the online phones follow the channel."""
    operator, *holders = [lab.add_contact(name) for name in ("operator", "holder0", "holder1", "holder2")]
    phones = [lab.add_contact(f"phone{index}", device_class="phone", channels=[CHANNEL] * IS_CONTROL) for index in range(3)]
    start_connected([operator, *holders])
    post_text(operator, CHANNEL, "post")
    set_retention(lab, operator, 7)
    stop_nodes(holders)
    start_all(phones)
    wait_until_connected([operator, *phones])
    wait_until_current(operator, CHANNEL)
    start_time = time.monotonic()
    options = ["--days", "30", "--timeout-s", str(TIMEOUT_S), "--deployment", str(lab.directory / "authority")]
    result = run_cli(operator, "channel", "set-retention", CHANNEL, *options)
    duration_s = time.monotonic() - start_time
    reply = json.loads(operator.call_api("GET", f"{get_channel_path(CHANNEL)}/retention/saved?timeout_ms=30000").body)
    summary = f"exit code {result.returncode} after {duration_s:.0f} s; saved={reply['saved']} after {time.monotonic() - start_time:.0f} s"
    require_promise(result.returncode == 0 or duration_s >= TIMEOUT_S, f"{summary}; {result.stderr}")
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

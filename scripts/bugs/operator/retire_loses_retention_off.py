#!/usr/bin/env python3
"""An offline node whose log is empty has the only copy of the policy that turns retention off; `baltic retire` exits with 0, and the
members delete the saved posts under the earlier policy.

Kind: loss
Trigger: ordinary fault
Promise: docs/replication.md: a retiring device carries each log until three members have acknowledged it "with the rosters, keys and
    retention policy"; A26 ("the node keeps trying"); R2
Got: `retire` prints "other members hold everything" on a node without a link. In the control run the node connects first.
Cause, by reading: CopyTracker.listRequiredStatements requires the policy only of a log with messages or floors, so isCopyConfirmed is
    true at once.
Fix: Require the retention policy of an empty log too.
"""

import sys
import time

from audit_client import add_laptop, follow_channel, post_text
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import (
    PRUNER_DELAY_S, add_phones, count_texts, poll_condition, require_promise, restart_days_later, run_case, run_cli, set_retention,
)


def run_scenario(lab: Lab) -> str:
    contact, *_ = followers = [lab.add_contact("contact"), *add_phones(lab, "phone", 3)]
    laptop = add_laptop(lab, "laptop")
    start_connected(followers)
    texts = [f"report-{index}" for index in range(10)]
    for text in texts:
        post_text(contact, CHANNEL, text)
    set_retention(lab, contact, 1)

    laptop.host.add_filter("output", 'oifname != "lo" drop')
    laptop.start_process()
    follow_channel(laptop, CHANNEL)
    result = run_cli(laptop, "channel", "set-retention", CHANNEL, "--days", "0", "--deployment", str(lab.directory / "authority"))
    require_condition("has stored it" in result.stderr, f"set-retention exited with code {result.returncode}: {result.stderr}")
    exit_code = None if IS_CONTROL else run_cli(laptop, "retire", "--timeout-s", "5").returncode
    if exit_code != 0:
        laptop.host.clear_filters()
        wait_until_connected(lab.nodes)
        time.sleep(10)
    laptop.stop_process()

    restart_days_later(lab, followers, 3)
    is_pruned = poll_condition(lambda: count_texts(contact, texts) < len(texts), 2 * PRUNER_DELAY_S)
    summary = f"retire exited with {exit_code} while offline; three days later the contact has {count_texts(contact, texts)} of {len(texts)} posts"
    require_promise(not is_pruned, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""Retention is turned off after the online members have pruned a channel, and the laptop that still has its posts is retired; `retire`
exits with 0 without copying them, and they are lost.

Kind: loss
Trigger: plain use
Promise: docs/operations.md: `retire` copies "everything that the device holds to three other members"; R2
Got: `retire` prints "other members hold everything", although three online laptops that have never followed could take a copy. A new
    follower gets none of the posts. In the control run the laptop is not retired, and the new follower gets all of them.
Cause, by reading: ReplicaAcknowledger acknowledges a head above or at a pruned floor, and CopyTracker counts that as a copy of the whole
    feed, although the retiring log has messages below that floor which the current policy keeps.
Fix: Count no peer whose floor is above a message that the retiring device holds and the current policy keeps; recruit a replica instead.
"""

import sys
import time

from audit_client import add_laptop, follow_channel, post_text, wait_for_condition, wait_for_count, wait_until_current
from cluster import CATCH_UP_TIMEOUT_S
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import (
    add_phones, count_texts, get_floor, poll_condition, require_promise, restart_days_later, run_case, run_cli, set_retention,
    wait_until_pruned,
)


def run_scenario(lab: Lab) -> str:
    contact, author, _ = followers = [lab.add_contact("contact"), *add_phones(lab, "phone", 2)]
    laptop = add_laptop(lab, "laptop", [CHANNEL])
    replacements = [add_laptop(lab, f"replacement{index}") for index in range(3)]
    start_connected([*followers, laptop])
    texts = [f"report-{index}" for index in range(10)]
    for text in texts:
        post_text(author, CHANNEL, text)
    wait_for_count(laptop, CHANNEL, len(texts))
    laptop.stop_process()
    set_retention(lab, contact, 1)
    restart_days_later(lab, followers, 3)
    wait_until_pruned(followers)
    set_retention(lab, contact, 0)

    start_all([laptop, *replacements])
    wait_until_connected(lab.nodes)
    expected_version = get_floor(contact)["retentionVersion"]
    wait_for_condition(lambda: get_floor(laptop)["retentionVersion"] == expected_version, "the laptop lacks the last policy")
    wait_until_current(laptop, CHANNEL)
    time.sleep(3)
    held_count = count_texts(laptop, texts)
    exit_code = None if IS_CONTROL else run_cli(laptop, "retire", "--timeout-s", "30").returncode
    if exit_code == 0:
        laptop.stop_process()
    reader = replacements[0]
    follow_channel(reader, CHANNEL)
    is_complete = poll_condition(lambda: count_texts(reader, texts) == len(texts), CATCH_UP_TIMEOUT_S)
    summary = (
        f"the laptop had {held_count} posts with retention off; retire exited with {exit_code};"
        f" a new follower has {count_texts(reader, texts)} of {len(texts)}"
    )
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

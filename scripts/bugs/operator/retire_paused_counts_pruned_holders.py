#!/usr/bin/env python3
"""Retention is turned off after the members have pruned, and they post again; `retire` on the paused laptop with the only copy of the old posts loses them.

Kind: loss
Trigger: plain use
Promise: docs/operations.md: `retire` copies "everything that the device holds to three other members"; R2
Got: `retire` exits with 0, and a new follower gets none of the 10 old posts. In the control run the laptop has not paused the channel.
Cause: CopyTracker.lacksRetainedMessages compares message counts. The newer messages that the retiring log lacks offset the pruned ones.
Fix: Compare the peer's floors with the messages that the retiring device holds.
"""

import json
import sys
import time

from audit_client import add_laptop, decode_message, follow_channel, post_text, read_history, wait_for_condition, wait_for_count
from cluster import CATCH_UP_TIMEOUT_S
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import (
    add_phones, count_texts, get_floor, poll_condition, require_promise, restart_days_later, run_case, run_cli, set_retention,
    wait_until_pruned,
)


def run_scenario(lab: Lab) -> str:
    contact, author, *_ = followers = [lab.add_contact("contact"), *add_phones(lab, "phone", 3)]
    laptop = add_laptop(lab, "laptop", [CHANNEL])
    replacements = add_phones(lab, "replacement", 3, ())
    start_connected([*followers, laptop])
    texts = [f"report-{index}" for index in range(10)]
    for text in texts:
        post_text(author, CHANNEL, text)
    wait_for_count(laptop, CHANNEL, len(texts))
    if not IS_CONTROL:
        follow_channel(laptop, CHANNEL, priority="paused")
    laptop.stop_process()
    set_retention(lab, contact, 1)
    restart_days_later(lab, followers, 3)
    wait_until_pruned(followers)
    set_retention(lab, contact, 0)
    for index in range(len(texts)):
        post_text(author, CHANNEL, f"later-{index}")

    start_all([laptop, *replacements])
    wait_until_connected(lab.nodes)
    expected_version = get_floor(contact)["retentionVersion"]
    wait_for_condition(lambda: get_floor(laptop)["retentionVersion"] == expected_version, "the laptop lacks the last policy")
    time.sleep(10)
    held_count = count_texts(laptop, texts)
    exit_code = run_cli(laptop, "retire", "--timeout-s", "30").returncode
    if exit_code == 0:
        laptop.stop_process()
    reader = replacements[0]
    follow_channel(reader, CHANNEL)

    def count_paged_texts() -> int:
        """The old posts can reach a replica after their successors, and are then in no default stream."""
        return len({message["text"] for message in read_history(reader, CHANNEL)} & set(texts))

    is_complete = poll_condition(lambda: count_paged_texts() == len(texts), CATCH_UP_TIMEOUT_S)
    summary = (
        f"the laptop had {held_count} posts with retention off; retire exited with {exit_code};"
        f" a new follower has {count_paged_texts()} of {len(texts)}"
    )
    require_promise(is_complete, summary)
    body = reader.call_api("GET", f"/v1/channels/{CHANNEL}/messages?backfill=true").body
    streamed_texts = [decode_message(json.loads(line))["text"] for line in body.splitlines() if line.strip()]
    require_promise([text for text in streamed_texts if text in texts] == texts, f"the stream with backfill has {streamed_texts}")
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

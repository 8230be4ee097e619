#!/usr/bin/env python3
"""A message is repaired after `forget-backlog` and is later damaged again; readers then skip it as pruned, and the channel is `caughtUp`.

Kind: wrong answer
Trigger: rare fault
Promise: S12 ("A following reader waits; others get an error"), C7 and O17: only the operator turns a damaged message into a gap.
Got: One byte of a message is damaged, the operator runs `forget-backlog`, and a holder returns and repairs it. Later the repaired
    copy is damaged while its holders are offline. Without any command, the channel is `current`, and a read gets 410 `pruned`
    with a cursor behind that saved message. The control run omits `forget-backlog`; its read ends at the damage, and it is `behind`.
Cause: ForgottenDamage.spans only grows, and is stored. It covers each later damage within the same author's sequence numbers.
Fix: Remove the parts of each span that are no longer damaged, when a repair ends and when the log is opened.
"""

import sys
import time

from audit_client import get_progress, post_text, wait_for_condition, wait_for_count
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import (
    corrupt_text, describe_progress, poll_condition, require_promise, run_case, run_cli, stop_nodes, try_read_messages,
    try_read_texts,
)

TIMEOUT_S = 30


def run_scenario(lab: Lab) -> str:
    device, author, *_ = holders = [lab.add_contact(f"member{index}", device_class="phone") for index in range(4)]
    start_connected(holders)
    texts = [f"report-{index}" for index in range(4)]
    for text in texts:
        post_text(author, CHANNEL, text)
    wait_for_count(device, CHANNEL, len(texts))
    stop_nodes(holders)
    corrupt_text(device, texts[2].encode())
    neighbor = lab.add_contact("neighbor", device_class="phone", channels=())
    start_connected([device, neighbor])
    wait_for_condition(lambda: get_progress(device, CHANNEL)["syncState"] == "behind", "the device is not behind")
    if not IS_CONTROL:
        require_condition(run_cli(device, "forget-backlog", CHANNEL).returncode == 0, "forget-backlog has failed")
    author.start_process()
    wait_for_condition(lambda: try_read_texts(device) == texts, "the messages are not repaired")
    time.sleep(3)
    stop_nodes([device, author])
    device.start_process()  # Removes the segment's marker, with which the next start would show missing_segment_claims_caught_up.
    device.stop_process()

    corrupt_text(device, texts[2].encode())
    start_connected([device])
    time.sleep(5)  # The check at the opening finds the damage.
    is_caught_up = poll_condition(lambda: get_progress(device, CHANNEL)["caughtUp"], TIMEOUT_S)
    messages, outcome = try_read_messages(device)
    delivered_texts = [message["text"] for message in messages]
    summary = f"a reader that resumes after each `pruned` gets {delivered_texts} and then {outcome}; {describe_progress(device)}"
    require_promise(not is_caught_up and texts[3] not in delivered_texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

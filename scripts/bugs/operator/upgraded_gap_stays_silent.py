#!/usr/bin/env python3
"""A phone on the earlier build of 0.2 misses messages that retention removes and receives later ones; after the upgrade its reader's cursor passes the gap without a 410.

Kind: wrong answer
Trigger: plain use
Promise: R7, O26, P13
Got: After the upgrade, a read from the cursor of message 5 returns 200 and begins with message 11. If the phone is upgraded before it returns (the control), the read returns 410.
Cause: Probably that the earlier build stored the floor without a gap record, and the migration adds none. Not traced.
Fix: In the migration, record a gap for each retention floor that lies above a delivered message of its feed.
"""

import json
import sys
import time

from audit_client import DAY_S, get_channel_path, post_lines, read_messages, run_authority_command, set_clock_offset, wait_for_count, wait_until_current
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, start_connected, wait_until_connected
from operator_support import add_phones, get_launcher, require_promise, run_case, stop_nodes

PRUNER_DELAY_S = 25
BATCH_SIZE = 5


def create_texts(prefix: str) -> list[str]:
    return [f"{prefix}-{index}" for index in range(BATCH_SIZE)]


def run_upgraded_gap(lab) -> str:
    new_launcher, lab.launcher = lab.launcher, get_launcher("BALTIC_PREVIOUS")
    *holders, phone = [lab.add_contact("contact"), *add_phones(lab, "phone", 4)]
    author = holders[0]
    start_connected(lab.nodes)
    post_lines(author, CHANNEL, create_texts("read"))
    wait_for_count(phone, CHANNEL, BATCH_SIZE)
    cursor = read_messages(phone, CHANNEL)[-1]["cursor"]
    phone.stop_process()
    post_lines(author, CHANNEL, create_texts("missed"))
    run_authority_command(lab, author, "channel", "set-retention", CHANNEL, "--days", "1")
    time.sleep(PRUNER_DELAY_S)
    stop_nodes(holders)
    for node in lab.nodes:
        set_clock_offset(node, 3 * DAY_S)
    start_connected(holders)
    time.sleep(PRUNER_DELAY_S)
    post_lines(author, CHANNEL, create_texts("later"))
    if not IS_CONTROL:
        phone.start_process()
        wait_until_connected(lab.nodes)
        wait_for_count(phone, CHANNEL, 2 * BATCH_SIZE)
        phone.stop_process()
    stop_nodes(holders)
    lab.launcher = new_launcher
    start_connected(lab.nodes)
    wait_for_count(phone, CHANNEL, 2 * BATCH_SIZE)
    wait_until_current(phone, CHANNEL)

    response = phone.send_request("GET", f"{get_channel_path(CHANNEL)}/messages?cursor={cursor}")
    summary = f"the read from the cursor of message {BATCH_SIZE} returns {response.status}"
    if response.status != 410:
        require_condition(response.status == 200 and response.body, f"{summary}: {response.body!r}")
        sequence = json.loads(response.body.splitlines()[0])["sequence"]
        require_condition(sequence != BATCH_SIZE + 1, "retention has not removed the missed messages")
        summary += f", and begins with message {sequence}"
    require_promise(response.status == 410, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_upgraded_gap))

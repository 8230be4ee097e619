#!/usr/bin/env python3
"""A phone goes offline during a catch-up, and returns after retention has ended the rest of that backlog; it must report `caughtUp`.

Kind: hang
Trigger: plain use

--control sets no retention period.
"""

import sys
import time

from audit_client import DAY_S, add_laptop, get_progress, post_text, read_texts, run_authority_command, set_clock_offset, wait_for_condition, wait_for_count
from cluster import CheckError
from netlab import CHANNEL, IS_CONTROL, run_case, start_connected

MESSAGE_COUNT = 300


def run_retention_stale_evidence(lab) -> str:
    contact = lab.add_contact("contact")
    holders = [contact, *(add_laptop(lab, f"holder{index}", (CHANNEL,)) for index in range(3))]
    start_connected(holders)
    if not IS_CONTROL:
        run_authority_command(lab, contact, "channel", "set-retention", CHANNEL, "--days", "1")
    holders[1].save_batch(CHANNEL, MESSAGE_COUNT, 20_000)
    phone = lab.add_private_node("phone")
    phone.router.limit_rate("lan0", 2)
    phone.start_process()
    wait_for_count(phone, CHANNEL, 1)
    time.sleep(5)
    phone.stop_process()
    phone.router.limit_rate("lan0", 1000)
    for offset_s in (0, 2 * DAY_S):  # A pruning run follows each start; the first records the holding time.
        for node in lab.nodes:
            node.kill_process()
            set_clock_offset(node, offset_s)
        start_connected(holders)
        time.sleep(22)
    floor_offsets = [get_progress(node, CHANNEL)["floorOffset"] for node in holders]
    if not IS_CONTROL and set(floor_offsets) != {MESSAGE_COUNT}:
        raise RuntimeError(f"floorOffset is {floor_offsets}, expected {MESSAGE_COUNT}")
    post_text(holders[2], CHANNEL, "new")
    phone.start_process()
    wait_for_condition(lambda: "new" in read_texts(phone, CHANNEL), "the phone lacks the new message")
    try:
        wait_for_condition(lambda: get_progress(phone, CHANNEL)["caughtUp"], "", 90)
    except CheckError:
        progress = get_progress(phone, CHANNEL)
        raise CheckError(
            f"after 90 s the phone has every unpruned message, and syncState={progress['syncState']} "
            f"missingCount={progress['missingCount']}, expected current"
        ) from None
    return "the phone is current"


if __name__ == "__main__":
    sys.exit(run_case(run_retention_stale_evidence))

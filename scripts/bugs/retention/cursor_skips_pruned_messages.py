#!/usr/bin/env python3
"""A phone reads messages 1 to 5, and stays offline until retention has removed 6 to 10; its cursor must not silently continue at message 11.

Kind: wrong answer
Trigger: plain use

--control sets no retention.
"""

import json
import sys
import time

from audit_client import DAY_S, set_clock_offset
from cluster import CATCH_UP_TIMEOUT_S, PendingError, require_condition, wait_until, wait_until_complete
from netlab import CHANNEL, IS_CONTROL, add_base_nodes, run_case, start_connected

PRUNER_DELAY_S = 20


def run_retention_gap(lab) -> str:
    author, *_ = holders = add_base_nodes(lab)
    phone = lab.add_private_node("phone")
    start_connected(lab.nodes)
    path = f"/v1/channels/{CHANNEL}/messages"
    author.save_batch(CHANNEL, 5)
    wait_until_complete([phone])
    cursor = json.loads(phone.call_api("GET", path).body.splitlines()[-1])["cursor"]
    phone.stop_process()
    author.save_batch(CHANNEL, 5)
    days = "0" if IS_CONTROL else "1"
    result = author.run_cli("channel", "set-retention", "--deployment", str(lab._authority_directory), "--data", str(author.data_directory), CHANNEL, "--days", days)
    require_condition(result.returncode == 0, f"set-retention failed: {result.stdout}")
    time.sleep(PRUNER_DELAY_S)
    for node in holders:
        node.stop_process()
    for node in lab.nodes:
        set_clock_offset(node, 3 * DAY_S)
    start_connected(holders)
    time.sleep(PRUNER_DELAY_S)
    author.save_batch(CHANNEL, 5)
    phone.start_process()

    def read_after_cursor():
        response = phone.send_request("GET", f"{path}?cursor={cursor}")
        require_condition(response.status != 200 or response.body, "no message follows the cursor", PendingError)
        return response

    response = wait_until(read_after_cursor, CATCH_UP_TIMEOUT_S)
    if response.status == 410:
        return "the cursor is refused with 410"
    first_message = json.loads(response.body.splitlines()[0])
    floor = phone.call_api("GET", f"/v1/channels/{CHANNEL}/floor").body.decode()
    summary = f"sequence {first_message['sequence']} follows sequence 5, at offset {first_message['offset']}"
    require_condition(first_message["sequence"] == 6, f"gap: {summary}; floor={floor}")
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_retention_gap))

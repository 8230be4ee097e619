#!/usr/bin/env python3
"""A node starts while a channel's files cannot be opened; `/v1/status` reports `messageCount` 0 for a log that has delivered messages.

Kind: wrong answer
Trigger: rare fault
Promise: A8
Got: messageCount fell from 10 to 0, with syncState=unknown and the channel in uncountedChannels.
Cause: The count is a function of the log's files, and the field has no value for an unknown count.
Fix: Store each delivered offset outside the channel's directory too, or let the field be null.
"""

import sys

from audit_client import get_progress, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, create_texts, find_segment, require_promise, run_script, save_texts


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    faults = DiskFaults(lab, device)
    start_connected(lab.nodes)
    texts = create_texts("report", 10)
    save_texts(author, CHANNEL, texts)
    wait_for_count(device, CHANNEL, len(texts))
    device.kill_process()
    if not IS_CONTROL:
        faults.set_faults(["open"], list(find_segment(device, texts[0].encode()).parent.iterdir()))
    device.start_process()
    progress = get_progress(device, CHANNEL)
    summary = (
        f"messageCount is {progress['messageCount']} after {len(texts)} deliveries, with syncState={progress['syncState']}"
        f" and uncountedChannels={device.get_status().get('uncountedChannels')}"
    )
    require_promise(progress["messageCount"] in (None, len(texts)), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

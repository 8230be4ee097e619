#!/usr/bin/env python3
"""Reads of a segment fail for 3 s while a following reader starts; the reader is ended with an error instead of waiting.

Kind: promise
Trigger: ordinary fault
Promise: S21, and docs/storage.md "Reads fail and are retried"
Got: Both following readers, of the channel and of the device stream, ended with 0 of 50 messages. On c5910364 they wait and get all.
Cause: Since 381ca3c2 RecordReader.readMessage throws for a read error, and a subscription ends on every StoreException
that is no damage. OpenLog.finishCheck wakes "a waiting reader" after such an error, but none is left.
Fix: Let a following subscription wait after an UnreadableFileException, as it does for damage.
"""

import sys
import time

from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import DiskFaults, FollowingReader, create_texts, poll_until, require_promise, run_script, save_texts

FAULT_DURATION_S = 3
TIMEOUT_S = 40


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    texts = create_texts("report", 50)
    save_texts(author, CHANNEL, texts)
    time.sleep(2)
    device.stop_process()
    faults = DiskFaults(lab, device)
    device.start_process()
    wait_until_connected(lab.nodes)
    if not IS_CONTROL:
        faults.set_faults(["read"], [f"{device.store_directory}/channel-*.segment"])
    readers = [FollowingReader(device), FollowingReader(device, None)]
    time.sleep(FAULT_DURATION_S)
    faults.clear_faults()
    poll_until(lambda: all(reader.has_ended or reader.texts == texts for reader in readers), TIMEOUT_S)
    summary = "; ".join(
        f"the reader of the {name} has status {reader.status}, {len(reader.texts)} of {len(texts)} messages and has_ended={reader.has_ended}"
        for name, reader in zip(("channel", "device stream"), readers)
    )
    require_promise(all(reader.texts == texts for reader in readers), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

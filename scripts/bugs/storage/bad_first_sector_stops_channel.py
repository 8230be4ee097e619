#!/usr/bin/env python3
"""A power loss during the first write to a segment leaves its sector unreadable; the channel never opens again, and peers repair nothing.

Kind: hang
Trigger: rare fault
Promise: S21, S6
Got: For 45 s every read and post of that channel got 500 store_failure, and the device stream delivered nothing of the intact channel,
although three peers have every message. docs/storage.md says that messages count as damaged after 10 s of read errors.
Cause: LogRecovery.replaySegment discards an unreadable tail only if getRecordBytes() > 0, so not if `.index` has no entry yet.
hasSyncedRecord throws for the same sector. journal/bugs/store/bad-tail-sector-stops-channel.md accepts this, but no document names the remedy.
Every new channel, each 32 MiB and each pruning begin a segment.
Fix: After the timeout, rename the segment, and begin a new one at its position.
"""

import os
import sys
import time

from audit_client import post_text
from bad_sector_support import add_bad_sector, try_post
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import find_segment, poll_until, read_stream, require_promise, run_script, save_texts

OTHER_CHANNEL = "jobs"
TIMEOUT_S = 45


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}", channels=(CHANNEL, OTHER_CHANNEL)) for index in range(4)]
    start_connected(lab.nodes)
    save_texts(author, OTHER_CHANNEL, ["job"])
    save_texts(author, CHANNEL, ["first"])
    time.sleep(1)
    device.kill_process()
    segment_path = find_segment(device, b"first")
    os.truncate(segment_path.with_suffix(".index"), 0)  # The power loss: `.index` is synced only after each 2 MiB of records.
    if not IS_CONTROL:
        add_bad_sector(lab, device, segment_path, 0)
    device.start_process()
    wait_until_connected(lab.nodes)
    post_text(author, CHANNEL, "last", wait="stored")
    is_complete = poll_until(lambda: read_stream(device).texts == ["first", "last"], TIMEOUT_S)
    summary = (
        f"the channel has {read_stream(device).describe_result()}, and the device stream {read_stream(device, None).describe_result()}; "
        f"a new post is {try_post(device, CHANNEL, 'new')}, and in the other channel {try_post(device, OTHER_CHANNEL, 'new')}"
    )
    require_promise(is_complete, f"after {TIMEOUT_S} s, {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""A power loss leaves the last sector of a segment unreadable and its `.index` file one entry short; the channel never opens again.

Kind: hang
Trigger: rare fault
Promise: S21
Got: Every read and post of the channel got 500 store_failure, although three peers have all messages. c5910364 opens the log and
fetches them again.
Cause: LogRecovery.scanRecords reads the records that `.index` lacks, and throws at each attempt. The timeout of 10 s for an
opening applies only to the `.index` file. That file is synced after each 2 MiB, so it is usually short after a power loss.
Fix: After the timeout, end the segment at its last readable record, keep its file unchanged, and append to a new segment.
"""

import os
import sys
import time

from audit_client import post_text
from bad_sector_support import SECTOR_BYTES, add_bad_sector, try_post
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import create_texts, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, save_texts

TIMEOUT_S = 45


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    texts = [text.ljust(1000, ".") for text in create_texts("report", 20)]
    save_texts(device, CHANNEL, texts[:-1])
    time.sleep(1)
    segment_path = find_segment(device, texts[0].encode())
    index_path = segment_path.with_suffix(".index")
    index_bytes = index_path.stat().st_size
    save_texts(author, CHANNEL, texts[-1:])
    device.kill_process()
    # The power loss: `.index` is synced only after each 2 MiB of records, and here loses one entry.
    os.truncate(index_path, index_bytes)
    segment_bytes = segment_path.stat().st_size
    require_setup(segment_bytes > 2 * SECTOR_BYTES, f"the segment has only {segment_bytes} bytes")
    if not IS_CONTROL:
        add_bad_sector(lab, device, segment_path, segment_bytes - 1)
    device.start_process()
    wait_until_connected(lab.nodes)
    post_text(author, CHANNEL, "last", wait="stored")
    is_complete = poll_until(lambda: read_stream(device).texts == [*texts, "last"], TIMEOUT_S)
    summary = f"a read of the channel has {read_stream(device).describe_result()}; a new post is {try_post(device, CHANNEL, 'new')}"
    require_promise(is_complete, f"after {TIMEOUT_S} s, {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""A segment has an unreadable sector and a flipped bit in the next message; the channel stops permanently, although three peers have every message.

Kind: hang
Trigger: rare fault
Promise: S21, C1
Got: For 60 s every read and post of the channel got 500 store_failure, and each later opening failed too. c5910364 repairs both.
Cause: OpenLog.finishCheck marks the damaged message as lost at once, and the unreadable one before it only after 10 s.
ChannelIndex.addToVector then reads the hash of the new head, which is the unreadable message, and throws. updateIndex
requests a recovery, whose checkSuspectSegments throws in the same way, so the 10 s never pass.
Fix: Let addToVector treat an unreadable head like a damaged one, or mark unreadable predecessors together with the damage.
"""

import sys
import time

from bad_sector_support import SECTOR_BYTES, add_bad_sector, try_post
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import (
    describe_progress, find_segment, flip_bit, poll_until, read_stream, require_promise, run_script, save_texts,
)

TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    texts = [f"report-{index:02d}-" + "x" * 3 * SECTOR_BYTES for index in range(10)]
    save_texts(author, CHANNEL, texts)
    time.sleep(2)
    device.stop_process()
    segment_path = find_segment(device, texts[0].encode())
    content = segment_path.read_bytes()
    flip_bit(segment_path, content.index(texts[5].encode()))
    if not IS_CONTROL:
        add_bad_sector(lab, device, segment_path, content.index(texts[4].encode()) + 2 * SECTOR_BYTES)
    device.start_process()
    wait_until_connected(lab.nodes)
    time.sleep(3)
    is_complete = poll_until(lambda: read_stream(device).texts == texts, TIMEOUT_S)
    summary = (
        f"a read of {len(texts)} saved messages has {read_stream(device).describe_result()} ({describe_progress(device)}),"
        f" and a post has the result {try_post(device, CHANNEL, 'question')}"
    )
    require_promise(is_complete, f"after {TIMEOUT_S} s, {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

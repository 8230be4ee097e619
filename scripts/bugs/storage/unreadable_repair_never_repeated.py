#!/usr/bin/env python3
"""The last sector of the active segment is unreadable, and so is the start of the repair that is appended there; no second repair follows, and the node stays `current`.

Kind: hang
Trigger: rare fault
Promise: S21, C1
Got: For 60 s every read of the channel got 500 store_failure, with syncState=current and three peers online. c5910364 repairs it.
Cause: The repair clears the messages' lost flags. The next check finds the same spans unreadable, and OpenLog.finishCheck
sets them as lost only if they differ from the previous ones (abandonedSpans.equals(previousSpans)).
Fix: Call index.setLost(abandonedSpans, true) after every check; it skips known losses.
"""

import sys
import time

from bad_sector_support import SECTOR_BYTES, add_bad_sector
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import (
    create_texts, describe_progress, find_segment, poll_until, read_stream, require_promise, run_script, save_texts,
)

TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    texts = create_texts("report", 50)
    save_texts(author, CHANNEL, texts)
    segment_path = find_segment(device, texts[0].encode())
    while not 2000 < segment_path.stat().st_size % SECTOR_BYTES < 3500:
        texts.append(f"additional-{len(texts)}")
        save_texts(author, CHANNEL, texts[-1:])
    time.sleep(2)
    device.stop_process()
    add_bad_sector(lab, device, segment_path, SECTOR_BYTES if IS_CONTROL else segment_path.stat().st_size - 1)
    device.start_process()
    wait_until_connected(lab.nodes)
    is_complete = poll_until(lambda: read_stream(device).texts == texts, TIMEOUT_S)
    summary = f"a read of {len(texts)} saved messages has {read_stream(device).describe_result()} ({describe_progress(device)})"
    require_promise(is_complete, f"after {TIMEOUT_S} s, {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

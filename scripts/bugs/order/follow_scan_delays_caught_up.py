#!/usr/bin/env python3
"""An upgraded device with history in 80 channels follows an empty channel, and is not `caughtUp` there within 30 s.

Kind: promise
Trigger: plain use
Promise: C10
Got: The delay grows with the channel count: 7 to 9 s with 10 channels, and 29 to 37 s with 50. Without an upgrade it is 13 s
    with 50, because an author in that many channels also writes incomplete frontiers.
Cause: No header of BALTIC_RELEASED has a complete frontier, so DependencyReporter.scanMessages reads 4,096 predecessors in each
    open channel, one message of a feed at a time and one channel after another. Each read decodes a whole record. isScanPending
    withholds caughtUp meanwhile, and every later follow or lowered `since` repeats the scan.
Fix: Read the predecessors as ranges.
"""

import os
import random
import sys
import time
from pathlib import Path

from audit_client import follow_channel, get_progress, post_lines, wait_for_count
from netlab import IS_CONTROL, Lab
from order_support import JOBS, add_laptops, poll_condition, require_promise, run_script, start_current, stop_nodes

CHANNELS = [f"crew{index}" for index in range(80)]
MESSAGE_COUNT = 100 if IS_CONTROL else 4_200  # At four messages a second, 4,200 take 18 minutes.
CAUGHT_UP_TIMEOUT_S = 30


def run_follow_scan_delays_caught_up(lab: Lab) -> str:
    """--control posts a short history."""
    new_launcher = lab.launcher
    lab.launcher = Path(os.environ["BALTIC_RELEASED"]).absolute()
    author, *_, reader = laptops = add_laptops(lab, 4, CHANNELS)
    start_current(laptops)
    words = [os.urandom(3).hex() for _ in range(500)]
    lines = [" ".join(random.choices(words, k=140)) for _ in range(MESSAGE_COUNT)]
    for channel in CHANNELS:
        post_lines(author, channel, lines)
    for channel in CHANNELS:
        wait_for_count(reader, channel, MESSAGE_COUNT)
    stop_nodes(laptops)
    lab.launcher = new_launcher
    start_current(laptops)

    start_time = time.monotonic()
    follow_channel(reader, JOBS)
    poll_condition(lambda: get_progress(reader, JOBS)["caughtUp"], 2 * CAUGHT_UP_TIMEOUT_S)
    elapsed_s = time.monotonic() - start_time
    summary = f"syncState={get_progress(reader, JOBS)['syncState']} in the empty channel after {elapsed_s:.1f} s"
    require_promise(elapsed_s <= CAUGHT_UP_TIMEOUT_S, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_follow_scan_delays_caught_up))

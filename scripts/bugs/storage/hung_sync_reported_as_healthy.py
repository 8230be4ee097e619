#!/usr/bin/env python3
"""A sync of one channel's segment has hung for over a minute; the channel delivers nothing, but is reported as caught up, and `doctor` exits with 0.

Kind: wrong answer
Trigger: rare fault
Promise: C8, O17, A8
Got: 75 s after the last save the stream had 1 of 21 messages, with caughtUp=True and missingCount=0, and `doctor` exited with 0.
Cause: The unsynced records count as held in comparisons, and SyncStateMachine awaits a sync only before it becomes current.
GroupCommitter.runMaintenance reports a hung sync once, and StoreMonitor drops `recentFailure` after 60 s.
Fix: Withdraw `caughtUp` and report the failure for as long as the channel's sync hangs.
"""

import sys

from audit_client import get_progress, post_text, wait_for_count, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from storage_support import (
    DiskFaults, create_texts, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, save_texts,
)


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(5)]
    faults = DiskFaults(lab, device)
    start_connected(lab.nodes)
    texts = create_texts("report", 21)
    post_text(author, CHANNEL, texts[0])
    wait_for_count(device, CHANNEL, 1)
    wait_until_current(device, CHANNEL)
    if not IS_CONTROL:
        faults.set_faults(["hang"], [find_segment(device, texts[0].encode())])
    save_texts(author, CHANNEL, texts[1:])
    require_setup(IS_CONTROL or poll_until(faults.count_faults, 30), "no sync hangs")
    is_complete = poll_until(lambda: read_stream(device).texts == texts, 75)
    progress = get_progress(device, CHANNEL)
    exit_code = device.run_cli("doctor").returncode
    summary = (
        f"the stream has {len(read_stream(device).texts)} of {len(texts)} saved messages, caughtUp={progress['caughtUp']},"
        f" missingCount={progress['missingCount']}, and doctor exited with code {exit_code}"
    )
    require_promise(is_complete or (not progress["caughtUp"] and exit_code == 1), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""A sync of one channel's segment does not return; the device then neither delivers nor stores posts in any other channel.

Kind: hang
Trigger: rare fault
Promise: S10, S18
Got: For 30 s no message of the other channel was delivered.
Cause: GroupCommitter syncs all modified files on one thread, and starts no round before the last has ended.
Fix: After 5 s, continue on another thread without that channel. Only the requests that cover it wait.
"""

import sys

from audit_client import post_text
from bad_sector_support import try_post
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, find_segment, poll_until, read_stream, require_promise, require_setup, run_script


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}", channels=("jobs", "chat")) for index in range(5)]
    faults = DiskFaults(lab, device)
    start_connected(lab.nodes)
    post_text(author, "jobs", "first job")
    require_setup(poll_until(lambda: read_stream(device, "jobs").texts, 30), "the device lacks the first job")
    if not IS_CONTROL:
        faults.set_faults(["hang"], [find_segment(device, b"first job")])
    post_text(author, "jobs", "second job")
    require_setup(IS_CONTROL or poll_until(faults.count_faults, 30), "no sync hangs")
    try:
        post_text(author, "chat", "question")
        require_promise(poll_until(lambda: read_stream(device, "chat").texts, 30), "the other channel has no message after 30 s")
        state = try_post(device, "chat", "answer")
        require_promise(state == "saved", f"a post in the other channel is {state}")
        require_promise(IS_CONTROL or len(read_stream(device, "jobs").texts) == 1, "an unsynced message was delivered")
    finally:
        faults.clear_faults()
    require_promise(poll_until(lambda: len(read_stream(device, "jobs").texts) == 2, 30), "the channel does not continue after the sync")
    return "the other channel delivered and saved posts during the hung sync"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""A sync of one channel's segment does not return; a member's removal and a retention policy in other channels, and the list of unsaved posts, get no response.

Kind: hang
Trigger: rare fault
Promise: S14, S18, K4
Got: None of the three requests had a response after 30 s.
Cause: BalticNode.syncAfter and the roster changes request a sync of all channels, which GroupCommitter never answers while one hangs.
StoredPostReader.syncChannels waits for each channel that has a listed post, although only the outbox must be durable.
Fix: Sync only the changed channel and the device's files.
"""

import sys
from concurrent.futures import ThreadPoolExecutor, wait

from audit_client import create_private_channel, get_progress, post_text, run_authority_command, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, find_segment, poll_until, require_promise, require_setup, run_script

RESPONSE_TIMEOUT_S = 30


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}", channels=("jobs", "chat")) for index in range(5)]
    faults = DiskFaults(lab, device)
    start_connected(lab.nodes)
    private_channel = create_private_channel(device, "leads", [author])
    post_text(author, "jobs", "first job")
    wait_for_count(device, "jobs", 1)
    if not IS_CONTROL:
        faults.set_faults(["hang"], [find_segment(device, b"first job")])
    post_text(author, "jobs", "second job")
    require_setup(IS_CONTROL or poll_until(faults.count_faults, 30), "no sync hangs")
    with ThreadPoolExecutor(4) as executor:
        try:
            executor.submit(post_text, device, "jobs", "third job")
            poll_until(lambda: get_progress(device, "jobs")["unsavedCount"], 5)
            futures = {
                "remove-member": executor.submit(set_membership, device, private_channel, author, False),
                "set-retention": executor.submit(run_authority_command, lab, device, "channel", "set-retention", "chat", "--days", "5"),
                "posts": executor.submit(device.call_api, "GET", "/v1/posts?state=stored"),
            }
            wait(futures.values(), RESPONSE_TIMEOUT_S)
            failed_names = [name for name, future in futures.items() if not future.done() or future.exception()]
        finally:
            faults.clear_faults()
    require_promise(not failed_names, f"no successful response after {RESPONSE_TIMEOUT_S} s: {failed_names}")
    return "all three requests succeeded"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""An expired segment becomes unreadable; the failed pruning deletes its `.index` file, and after a restart the channel never opens.

Kind: hang
Trigger: ordinary fault
Promise: S21, R5
Got: After the pruning failed, `.index` was missing. After a restart every post and read of the channel got 500 store_failure,
although the segment has only expired messages and three peers are online.
Cause: OpenLog.addTombstones takes every IOException for a full disk, and deletes the index files before it retries. The retry
throws the same UnreadableFileException, and the next pruning is an hour later. The checkpoint precedes that segment, so
LogRecovery needs either the deleted file or the unreadable one, and no timeout ends that.
Fix: Delete the index files only if Disk.isDiskFull, and repeat a failed pruning once the messages count as lost.
"""

import sys
import time
from collections import Counter

from audit_client import DAY_S, get_progress, run_authority_command, set_clock_offset
from bad_sector_support import post_until_saved
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import (
    DiskFaults, create_texts, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, save_texts, stop_nodes,
)

PRUNER_DELAY_S = 20
OPENING_CHECK_S = 4
TIMEOUT_S = 30


def run_scenario(lab: Lab) -> str:
    device, peer, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    for day_count in (0, 10):  # The second round has the steady state of a channel under retention.
        for node in lab.nodes:
            set_clock_offset(node, day_count * DAY_S)
        start_connected(lab.nodes)
        if day_count == 0:
            run_authority_command(lab, device, "channel", "set-retention", CHANNEL, "--days", "1")
        else:
            require_setup(poll_until(lambda: get_progress(device, CHANNEL)["floorOffset"] > 0, 45), "the device has not pruned")
        texts = create_texts(f"day{day_count}", 5)
        save_texts(device, CHANNEL, texts)
        if day_count > 0:  # The next run of the pruner, which records the holding times, would be in an hour.
            stop_nodes(lab.nodes)
            start_connected(lab.nodes)
        time.sleep(PRUNER_DELAY_S)
        stop_nodes(lab.nodes)
    for node in lab.nodes:
        set_clock_offset(node, 20 * DAY_S)
    segment_path = find_segment(device, texts[0].encode())
    faults = DiskFaults(lab, device)
    start_connected(lab.nodes)
    time.sleep(OPENING_CHECK_S)
    if not IS_CONTROL:
        faults.set_faults(["read"], [segment_path])
    require_setup(poll_until(lambda: get_progress(peer, CHANNEL)["floorOffset"] > 5, 45), "the peer has not pruned")
    time.sleep(PRUNER_DELAY_S)
    floor_offset = get_progress(device, CHANNEL)["floorOffset"]
    has_index = segment_path.with_suffix(".index").exists()
    device.stop_process()
    device.start_process()
    wait_until_connected(lab.nodes)
    results = post_until_saved(device, CHANNEL, TIMEOUT_S)
    summary = (
        f"before the restart floor_offset={floor_offset} and has_index={has_index}; after it, the results of new posts are "
        f"{dict(Counter(results))}, and a read has {read_stream(device).describe_result()}"
    )
    require_promise(results[-1] == "saved", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

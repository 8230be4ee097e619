#!/usr/bin/env python3
"""Reads of an archive's only segment fail for over 10 s after a power loss; the holder renames the intact file, and no later start restores or serves it.

Kind: loss
Trigger: rare fault
Promise: B14, S3
Got: After the errors had ended and the holder had restarted, a follower had 0 of 10 saved posts and was `current`. The holder had
`0.segment-unreadable-0`, which was readable, and an empty segment. docs/storage.md says that a later start restores it.
Cause: Only LogRecovery.replayLog restores a renamed segment. ChannelTable.addArchive skips a log of 0 bytes, and
SegmentDirectory.measureSegments does not count renamed files, so nothing opens this log again.
Fix: Count renamed segments in the size of a closed log, and retry the restoration while the node runs.
"""

import os
import sys
import time

from audit_client import get_channel_path
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from storage_support import (
    DiskFaults, add_member, create_texts, describe_progress, find_segment, poll_until, read_stream, require_promise, require_setup,
    run_script, save_texts, stop_nodes,
)

FAULT_DURATION_S = 35
TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    holder = lab.add_contact("holder")
    author, *_ = others = [add_member(lab, f"member{index}") for index in range(3)]
    faults = DiskFaults(lab, holder)
    start_connected(lab.nodes)
    texts = create_texts("report", 10)
    require_setup(holder.id in save_texts(author, CHANNEL, texts), "the contact is no holder")
    holder.call_api("DELETE", get_channel_path(CHANNEL))
    holder.channels = ()
    holder.kill_process()
    stop_nodes(others)
    segment_path = find_segment(holder, texts[0].encode())
    os.truncate(segment_path.with_suffix(".index"), 0)  # The power loss: `.index` is synced only after each 2 MiB of records.
    if not IS_CONTROL:
        faults.set_faults(["read"], [segment_path])
    follower = add_member(lab, "follower")
    start_connected([holder, follower])
    poll_until(lambda: list(segment_path.parent.glob("*-unreadable-*")), FAULT_DURATION_S)
    faults.clear_faults()
    time.sleep(2)
    stop_nodes([holder, follower])
    start_connected([holder, follower])
    is_complete = poll_until(lambda: read_stream(follower).texts == texts, TIMEOUT_S)
    sizes = {path.name: path.stat().st_size for path in segment_path.parent.glob("*.segment*")}
    summary = f"after the holder's restart, a follower has {describe_progress(follower)}, expected {len(texts)} posts; the holder has {sizes}"
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

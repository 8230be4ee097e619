#!/usr/bin/env python3
"""A carrier whose only segment is renamed as unreadable stops carrying the channel; it never retries the file, and `retire` exits with 0 without copying it.

Kind: loss
Trigger: rare fault
Promise: B14, S3, P22
Got: 20 s after the read errors had ended, `retire` exited with 0, and a new follower then had 0 of 10 saved posts. docs/storage.md says that
the file is tried every 16 s and that `retire` waits. The holder unfollows; with --replica it is a replica, which closes an empty log after 60 s.
Cause: ChannelTable.archiveLog calls addArchive while the log is still open, and DiskStore.getLogBytes counts a renamed segment only
for a closed log. A size of 0 keeps the channel out of archivedBytes until the next start.
Fix: Count the renamed segment of an open log too, and keep such a log open as an archive.
"""

import os
import sys
import time

from audit_client import follow_channel, get_channel_path
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from storage_support import (
    DiskFaults, add_member, create_texts, describe_progress, find_segment, poll_until, read_stream, require_promise, require_setup,
    run_script, save_texts, stop_nodes,
)

IS_REPLICA = "--replica" in sys.argv
REPLICA_CLOSE_DELAY_S = 70
RESTORE_DELAY_S = 20


def run_scenario(lab: Lab) -> str:
    holder = lab.add_contact("holder", channels=() if IS_REPLICA else (CHANNEL,))
    author, *_ = others = [add_member(lab, f"member{index}") for index in range(3)]
    faults = DiskFaults(lab, holder)
    start_connected(lab.nodes)
    texts = create_texts("report", 10)
    require_setup(holder.id in save_texts(author, CHANNEL, texts), "the contact is no holder")
    holder.kill_process()
    stop_nodes(others)
    segment_path = find_segment(holder, texts[0].encode())
    os.truncate(segment_path.with_suffix(".index"), 0)  # The power loss: `.index` is synced only after each 2 MiB of records.
    faults.set_faults(["read"], [f"{segment_path}*"])
    reader, *_ = successors = [lab.add_contact(f"successor{index}", channels=()) for index in range(3)]
    start_connected([holder, *successors])
    require_setup(poll_until(lambda: list(segment_path.parent.glob("*-unreadable-*")), 40), "the segment was not renamed")
    time.sleep(3)
    if IS_REPLICA and not IS_CONTROL:
        time.sleep(REPLICA_CLOSE_DELAY_S)
    elif not IS_CONTROL:
        holder.call_api("DELETE", get_channel_path(CHANNEL))
        time.sleep(3)
    faults.clear_faults()
    time.sleep(RESTORE_DELAY_S)
    result = holder.run_cli("retire", "--timeout-s", "45")
    require_promise(result.returncode == 0, f"retire exited with code {result.returncode} after the errors had ended: {result.stdout}")
    holder.stop_process()
    follow_channel(reader, CHANNEL)
    is_complete = poll_until(lambda: read_stream(reader).texts == texts, 60)
    sizes = {path.name: path.stat().st_size for path in segment_path.parent.glob("*.segment*")}
    summary = f"retire exited with 0, and a follower has {describe_progress(reader)}, expected {len(texts)} posts; the holder had {sizes}"
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

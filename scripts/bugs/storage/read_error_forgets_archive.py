#!/usr/bin/env python3
"""Reads of an archive's segment fail for 20 s during a visit; its holder then serves the intact log to nobody until a restart.

Kind: wrong answer
Trigger: ordinary fault
Promise: S3, S11, C1, C5
Got: 70 s after the last failed read, the followers had 0 of 20 saved posts and syncState=current, although the holder was online with an
intact log. After a restart of the holder they had all 20.
Cause: After 10 s of read errors the messages count as lost, so ChannelLog.getMessageCount is 0. When the visit ends, ChannelTable.archiveLog
takes the log for empty, removes it from archivedBytes and closes it. Nothing checks or advertises it again.
The fix of read_error_hides_intact_log covers only a log that stays open.
Fix: Keep every log with records in archivedBytes, and do not count a visit of a log with unreadable messages as complete.
"""

import sys
import time

from audit_client import get_channel_path
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from storage_support import (
    DiskFaults, add_member, create_texts, describe_progress, poll_until, read_stream, require_promise, require_setup, run_script,
    save_texts, stop_nodes,
)

FAULT_DURATION_S = 20
TIMEOUT_S = 70


def run_scenario(lab: Lab) -> str:
    holder = lab.add_contact("holder")
    author, *others = [add_member(lab, f"member{index}") for index in range(3)]
    faults = DiskFaults(lab, holder)
    start_connected(lab.nodes)
    texts = create_texts("report", 20)
    require_setup(holder.id in save_texts(author, CHANNEL, texts), "the contact is no holder")
    stop_nodes([author, *others])
    holder.call_api("DELETE", get_channel_path(CHANNEL))
    holder.channels = ()
    time.sleep(3)

    follower, _ = followers = [add_member(lab, f"follower{index}") for index in range(2)]
    if not IS_CONTROL:
        faults.set_faults(["read"], [f"{holder.store_directory}/*.segment"])
    start_all(followers)
    wait_until_connected([holder, *followers])
    require_setup(IS_CONTROL or poll_until(faults.count_faults, 20), "the holder has not read its segment")
    time.sleep(FAULT_DURATION_S)
    faults.clear_faults()
    is_complete = poll_until(lambda: read_stream(follower).texts == texts, TIMEOUT_S)
    summary = (
        f"after the last of {faults.count_faults()} failed reads and a wait of up to {TIMEOUT_S} s, the follower has "
        f"{len(read_stream(follower).texts)} of {len(texts)} saved posts ({describe_progress(follower)})"
    )
    if not is_complete:
        holder.restart_process()
        poll_until(lambda: read_stream(follower).texts == texts, TIMEOUT_S)
        summary += f"; after a restart of the holder it has {len(read_stream(follower).texts)}"
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""Devices are stopped every night, and a channel with retention gets its messages when they start; the expired messages are never deleted.

Kind: promise
Trigger: plain use
Promise: R5
Got: With a period of 1 day and a session every 2 days, all four followers still served the first message after 8 days, with floorOffset=0.
Cause: OpenLog.pruneBefore seals the active segment with LogWriter.startSegment, but the new segment gets its file only with its first record. A restart before that continues the old segment, so its end is never a period old, until it reaches 32 MiB.
Fix: Create the new segment's file durably when pruning seals the old one.
"""

import sys
import time

from audit_client import DAY_S, get_progress, post_text, read_texts_across_gaps, run_authority_command, set_clock_offset
from cluster import map_concurrently
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_connected
from retention_support import require_promise, run_script

SESSION_COUNT = 5
SESSION_INTERVAL_DAY_COUNT = 2
SESSION_S = 22  # LogPruner first runs 15 s after a start.


def run_restart_forgets_segment_rollover(lab: Lab) -> str:
    author = lab.add_contact("contact")
    for index in range(3):
        lab.add_private_node(f"phone{index}")
    for index in range(SESSION_COUNT):
        day_count = index * SESSION_INTERVAL_DAY_COUNT
        if index > 0:
            map_concurrently(LabNode.stop_process, lab.nodes)
        for node in lab.nodes:
            set_clock_offset(node, day_count * DAY_S)
        start_connected(lab.nodes)
        if index == 0:
            run_authority_command(lab, author, "channel", "set-retention", CHANNEL, "--days", "1")
        post_text(author, CHANNEL, f"morning-{day_count}")
        time.sleep(SESSION_S)
        if IS_CONTROL:
            post_text(author, CHANNEL, f"evening-{day_count}")
    holder_count = sum("morning-0" in read_texts_across_gaps(node, CHANNEL) for node in lab.nodes)
    summary = (
        f"with a period of 1 day, {holder_count} of {len(lab.nodes)} followers serve a message of {day_count} days ago"
        f" (floorOffset={[get_progress(node, CHANNEL)['floorOffset'] for node in lab.nodes]})"
    )
    require_promise(holder_count == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_restart_forgets_segment_rollover))

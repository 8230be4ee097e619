#!/usr/bin/env python3
"""A pruned store of c5910364 is upgraded on a full disk; its floor still depends on a run after space is freed, and the loss of the derived files drops the retained messages.

Kind: loss
Trigger: rare fault
Promise: S20, S3, P12
Got: 30 s after space was freed and a post was stored, the channel had no `floor.segment`. Without its runs, the holder then had 0 of 10 retained messages.
Cause: A gap in the fix of lost_runs_drop_retained_log. OpenLog requests the checkpoint that rewrites the floor once, at the
opening. After its failure only a restart, a full memtable or a due pruning requests another.
Fix: Let OpenLog.runMaintenance request a checkpoint, with a backoff, while FloorFiles.isStale is true.
"""

import sys
import time

from audit_client import post_text
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import (
    count_texts, describe_progress, fill_volume, get_launcher, poll_condition, require_promise, restart_days_later, run_case,
    set_retention, stop_nodes, wait_until_pruned,
)

REWRITE_TIME_S = 30


def run_scenario(lab: Lab) -> str:
    new_launcher, lab.launcher = lab.launcher, get_launcher("BALTIC_RELEASED")
    holder, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    mount_point = lab.move_to_tmpfs(holder, 16)
    start_connected(lab.nodes)
    post_text(author, CHANNEL, "expired")
    set_retention(lab, author, 1)
    restart_days_later(lab, lab.nodes, 3)
    wait_until_pruned([holder])
    texts = [f"retained-{index}" for index in range(10)]
    for text in texts:
        post_text(author, CHANNEL, text)
    stop_nodes(lab.nodes)

    lab.launcher = new_launcher
    filler_path = None if IS_CONTROL else fill_volume(mount_point)
    holder.start_process()
    time.sleep(20)
    if filler_path is not None:
        filler_path.unlink()
    post_text(holder, CHANNEL, "question", wait="stored")
    time.sleep(REWRITE_TIME_S)
    holder.kill_process()
    for path in holder.store_directory.glob("channel-*/*.run"):
        path.unlink()
    holder.start_process()
    is_complete = poll_condition(lambda: count_texts(holder, texts) == len(texts), 20)
    summary = f"without its runs, the holder has {count_texts(holder, texts)} of {len(texts)} retained messages ({describe_progress(holder)})"
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

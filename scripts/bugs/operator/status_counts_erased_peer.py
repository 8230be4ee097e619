#!/usr/bin/env python3
"""A script erases four holders one at a time, each with 0 under UNSAVED; the last one still counts a killed peer, and the saved post is lost.

Kind: loss
Trigger: ordinary fault
Promise: U14, docs/operations.md: "erase one device at a time, and only while `status` shows 0 under `UNSAVED` in every row."
Got: For each device the script runs `baltic status`, sends SIGKILL, as `docker rm -f` does, and deletes the data directory. The last
    holder shows 0 for about 3 s after its only peer has been erased. A new follower then never gets the saved post. The control
    run stops each node with SIGTERM, and the last one shows `?`.
Cause: CopyTracker.isCopyConfirmed takes the last status of each peer that is not suspected, and FailureDetector suspects a peer 3.2 s
    after its last frame. Nothing asks the peer when the status is read, unlike in SpreadConfirmations.confirmStatements.
Fix: Let `baltic status` count a copy only at a peer that has sent a frame since the command began, and probe the peers for that.
"""

import shutil
import sys
import time

from audit_client import follow_channel, post_text, wait_for_condition
from cluster import CATCH_UP_TIMEOUT_S, require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_connected
from operator_support import add_phones, describe_progress, poll_condition, require_promise, run_case, run_cli, try_read_texts


def read_unsaved_column(node: LabNode) -> list[str]:
    lines = run_cli(node, "status").stdout.splitlines()
    start_index = next(index for index, line in enumerate(lines) if "UNSAVED" in line)
    rows = [line.split() for line in lines[start_index + 1 : lines.index("", start_index)]]
    return [row[3] for row in rows if row[0].isdigit() or row[0] in "-?"]


def run_scenario(lab: Lab) -> str:
    survivor = lab.add_contact("survivor", device_class="phone", channels=())
    holders = add_phones(lab, "holder", 4)
    start_connected(lab.nodes)
    wait_for_condition(lambda: all(holder.get_status()["channels"][CHANNEL]["caughtUp"] for holder in holders), "a holder is not current")
    post_text(holders[0], CHANNEL, "saved")
    time.sleep(3)
    require_condition(all(read_unsaved_column(holder) == ["0"] for holder in holders), "a holder has no confirmed copy")
    for holder in holders:
        column = read_unsaved_column(holder)
        if column != ["0"]:
            return f"{holder.name} shows {column} under UNSAVED, and is not erased"
        holder.stop_process() if IS_CONTROL else holder.kill_process()
        shutil.rmtree(holder.data_directory)
    follow_channel(survivor, CHANNEL)
    is_delivered = poll_condition(lambda: try_read_texts(survivor) == ["saved"], CATCH_UP_TIMEOUT_S)
    summary = f"each holder showed 0 under UNSAVED, and a new follower has {try_read_texts(survivor)} ({describe_progress(survivor)})"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

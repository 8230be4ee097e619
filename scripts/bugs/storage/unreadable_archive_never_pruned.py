#!/usr/bin/env python3
"""An archive has one bad sector in an expired segment; it is never pruned again, and keeps all expired messages of that channel.

Kind: promise
Trigger: ordinary fault
Promise: R5
Got: Each of three runs of the pruner failed, and the expired messages stayed on the disk.
Cause: Tombstones.addMessages throws for an unreadable message until it counts as lost, after 10 s of failed checks of one OpenLog.
LogPruner closes an archive 5 s after its run, so each run begins without those marks.
Fix: Let a pruning treat an expired message that is unreadable as lost, or keep the log open until the check has decided.
"""

import sys
import time

from audit_client import DAY_S, get_channel_path, run_authority_command, set_clock_offset
from bad_sector_support import add_bad_sector
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import PromiseViolation, create_texts, find_segment, poll_until, run_script, save_texts, stop_nodes

PRUNER_DELAY_S = 19
RUN_COUNT = 3


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    run_authority_command(lab, author, "channel", "set-retention", CHANNEL, "--days", "1")
    save_texts(author, CHANNEL, [text.ljust(1000, ".") for text in create_texts("report", 20)])
    time.sleep(PRUNER_DELAY_S)
    for node in lab.nodes:
        node.call_api("DELETE", get_channel_path(CHANNEL))
        node.channels = ()
    time.sleep(3)
    stop_nodes(lab.nodes)
    for node in lab.nodes:
        set_clock_offset(node, 10 * DAY_S)
    segment_path = find_segment(device, b"report")
    if not IS_CONTROL:
        add_bad_sector(lab, device, segment_path, 10_000)
    start_connected(lab.nodes)
    for run_index in range(RUN_COUNT):
        if poll_until(lambda: not segment_path.exists(), 35):
            return f"the expired segment was deleted after start {run_index + 1}"
        device.stop_process()
        device.start_process()
        wait_until_connected(lab.nodes)
    failure_count = device.log_path.read_text().count("cannot prune messages")
    raise PromiseViolation(f"the expired segment remains after {RUN_COUNT} starts; the log has {failure_count} failed prunings")


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""The only sector of a quiet channel's segment is permanently unreadable; the node does not start, and peers never repair the channel.

Kind: crash
Trigger: ordinary fault
Promise: S18, S21
Got: The node exited at each start with "cannot open the log of channel", although the `.index` file describes every record
and three peers have the messages. c5910364 starts, and has all messages again within seconds. Since 809257e3 the node
starts, but that channel never opens.
Cause: Since 381ca3c2, LogRecovery.replayLog first asks whether the segment is deflated (SegmentDirectory.ensurePlainEnd,
scanSegment). DeflatedSegment.readDescriptor throws if both ends of the file are unreadable, as for any segment within one
sector, or one whose inode or extent is bad. So the rule "after 10 s the messages count as damaged" never applies.
Fix: If the `.index` file explains the whole segment, open the log without knowing the segment's form, and append to a new segment.
"""

import sys
import time

from audit_client import post_text
from bad_sector_support import SECTOR_BYTES, add_bad_sector
from cluster import read_log_tail
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import (
    create_texts, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, save_texts, try_start,
)

TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}", channels=(CHANNEL, "other")) for index in range(4)]
    start_connected(lab.nodes)
    texts = create_texts("report", 4)
    save_texts(author, CHANNEL, texts)
    time.sleep(2)
    device.stop_process()
    segment_path = find_segment(device, texts[0].encode())
    require_setup(segment_path.stat().st_size <= SECTOR_BYTES, "the segment has more than one sector")
    if not IS_CONTROL:
        add_bad_sector(lab, device, segment_path, 0)
    require_promise(try_start(device) or try_start(device), f"the node does not start: {read_log_tail(device.log_path)[-330:]}")
    wait_until_connected(lab.nodes)
    texts += ["x" * SECTOR_BYTES, "last"]
    for text in texts[-2:]:
        post_text(author, CHANNEL, text, wait="stored")  # `saved` would need the device as the third holder.
    is_complete = poll_until(lambda: read_stream(device).texts == texts, TIMEOUT_S)
    summary = f"a read of {len(texts)} messages has {read_stream(device).describe_result()}"
    require_promise(is_complete, f"{summary} after {TIMEOUT_S} s")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""A store of release 0.1.0 has a bad sector at the end of one channel's segment; every start of the new release exits in the migration, so the saved posts of its other channel reach nobody.

Kind: crash
Trigger: rare fault
Promise: B14, S3, S18, P12
Got: Each start exited with "cannot migrate channel", and a follower got 0 of the 10 posts of the intact channel. The control has the same sector in a store of this release, which starts and serves them.
Cause: DiskStore.migrateLogs turns the IOException of any log into a failure of DiskStore.open. LogRecovery accepts an unreadable tail only after LOSS_DELAY_TICK_COUNT ticks, and no tick passes before the store is open. Release 0.1.0 refuses the store by then.
Fix: Report the failure, leave the migration incomplete and continue with the next log, as for a checkpoint that a full disk refuses. LogLoader retries that channel.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "storage"))

from bad_sector_support import add_bad_sector
from cluster import read_log_tail
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import (
    add_member, create_texts, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, save_texts, stop_nodes,
    try_start,
)

CHANNELS = ("jobs", "chat")
START_COUNT = 3


def run_scenario(lab: Lab) -> str:
    new_launcher = lab.launcher
    if not IS_CONTROL:
        lab.launcher = Path(os.environ["BALTIC_OLD"]).absolute()
    holder = lab.add_contact("holder", channels=CHANNELS)
    author, *others = [add_member(lab, f"member{index}", CHANNELS) for index in range(3)]
    start_connected(lab.nodes)
    texts = create_texts("report", 10)
    require_setup(holder.id in save_texts(author, "jobs", texts), "the contact is no holder")
    chat_texts = [text.ljust(1000, ".") for text in create_texts("chat", 20)]
    save_texts(author, "chat", chat_texts[:-1])
    time.sleep(1)
    segment_path = find_segment(holder, chat_texts[0].encode())
    index_path = segment_path.with_suffix(".index")
    index_bytes = index_path.stat().st_size
    save_texts(author, "chat", chat_texts[-1:])
    holder.kill_process()
    stop_nodes([author, *others])
    # A power loss: `.index` is not synced with each record, and here loses one entry.
    os.truncate(index_path, index_bytes)
    add_bad_sector(lab, holder, segment_path, segment_path.stat().st_size - 1)

    lab.launcher = new_launcher
    is_started = any(try_start(holder) for _ in range(START_COUNT))
    require_promise(is_started, f"{START_COUNT} starts have failed: {read_log_tail(holder.log_path)[-300:]}")
    follower = add_member(lab, "follower", ["jobs"])
    follower.start_process()
    poll_until(lambda: read_stream(follower, "jobs").texts == texts, 60)
    received_count = len(read_stream(follower, "jobs").texts)
    summary = f"the holder runs, and has supplied {received_count} of {len(texts)} posts of the other channel"
    require_promise(received_count == len(texts), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

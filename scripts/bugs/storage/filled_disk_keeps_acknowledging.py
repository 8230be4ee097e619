#!/usr/bin/env python3
"""Another program fills a holder's disk, and the holder continues to store and acknowledge others' posts below 4 MiB of free space.

Kind: promise
Trigger: ordinary fault
Promise: S8
Got: With 3 MiB free, the holder stores and acknowledges all 20 posts of 1,000 bytes. The posts are on its disk, so nothing is lost. If it
starts with 3 MiB free (--control), it refuses them. record/check_record.py reports this as full_disk_holder.
Cause: SpaceReserve.requireHeadroom grants up to 512 KiB from one measurement, and that grant never expires.
Fix: Also measure the disk again when the last measurement is older than about a second.
"""

import os
import shutil
import sys
import time

from cluster import CheckError
from netlab import CHANNEL, IS_CONTROL, add_base_nodes, run_case, start_connected, wait_until_connected

FREE_BYTES = 3 << 20
POST_COUNT = 20


def run_filled_disk_keeps_acknowledging(lab) -> str:
    try:
        author, holder, *_ = nodes = add_base_nodes(lab)
        mount_point = lab.move_to_tmpfs(holder, 32)
        start_connected(nodes)
        author.save_message(CHANNEL)
        if IS_CONTROL:
            holder.stop_process()
        with (mount_point / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_point).free - FREE_BYTES)
        if IS_CONTROL:
            holder.start_process()
            wait_until_connected(nodes)
        time.sleep(10)
        messages = [author.post_message(CHANNEL, os.urandom(1000), timeout_ms=1000) for _ in range(POST_COUNT)]
    except CheckError as error:
        raise RuntimeError(str(error)) from None
    acknowledged_count = sum(holder.id in message.holders for message in messages)
    summary = f"the holder acknowledged {acknowledged_count} of {POST_COUNT} posts with {shutil.disk_usage(mount_point).free} bytes free"
    if acknowledged_count:
        raise CheckError(summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_filled_disk_keeps_acknowledging))

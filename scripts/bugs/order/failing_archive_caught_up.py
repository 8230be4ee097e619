#!/usr/bin/env python3
"""A new follower's only peer has unfollowed the channel, and its disk fails while it runs; the follower reports `caughtUp` with no message.

Kind: wrong answer
Trigger: rare fault
Promise: C5
Got: syncState=current with 0 of 50 saved messages, 30 s after the link to the holder. In the control run the holder keeps following,
    and the follower stays behind.
Cause: CachedHeads belongs to an open channel. An archive is closed until a carrier requests it, so its cache is loaded only then, from
    the unreadable segment, however long the disk worked before.
Fix: Keep the cached messages of a closed log, or a copy of them outside its segments.
"""

import subprocess
import sys
import time

from audit_client import get_channel_path
from failing_disk_caught_up import MESSAGE_COUNT, READ_FAULT_SOURCE
from netlab import IS_CONTROL, Lab
from order_support import (
    JOBS, add_laptops, add_phone, post_backlog, require_not_caught_up, run_script, start_current, stop_nodes, wait_until_linked,
)


def run_failing_archive_caught_up(lab: Lab) -> str:
    library_path = lab.directory / "read_fault.so"
    fault_path = lab.directory / "read-fault"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path], input=READ_FAULT_SOURCE.encode(), check=True)
    holder, author, *_ = laptops = add_laptops(lab, 4, (JOBS,))
    reader = add_phone(lab, "reader", (JOBS,))
    holder.command_prefix = ["env", f"LD_PRELOAD={library_path}", f"READ_FAULT_PATH={fault_path}"]
    start_current(laptops)
    post_backlog(author, JOBS, MESSAGE_COUNT, 1_000)
    stop_nodes(laptops[1:])
    if not IS_CONTROL:
        holder.call_api("DELETE", get_channel_path(JOBS))
    time.sleep(5)  # The former follower becomes an archive.

    fault_path.touch()
    reader.start_process()
    wait_until_linked([reader, holder])
    time.sleep(30)
    return require_not_caught_up(reader, JOBS, MESSAGE_COUNT, 10, "its holder has been linked for 30 s more")


if __name__ == "__main__":
    sys.exit(run_script(run_failing_archive_caught_up))

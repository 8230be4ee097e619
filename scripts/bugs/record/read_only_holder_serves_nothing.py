#!/usr/bin/env python3
"""The last holder of a saved post returns with an intact log on a read-only file system; it does not start, so no follower gets the post.

Kind: hang
Trigger: rare fault
Promise: S3, B14
Got: `node run` exits with code 1 and "store/lock: Read-only file system". The follower has no message.
ext4 with errors=remount-ro, and a worn flash card, become read-only by themselves.
Cause: StoreLock.lockDirectory opens `lock` for writing, and every failure of that ends the start. The same holder starts and serves
on a full disk, where it cannot write either.
Fix: on EROFS, take a shared lock through a read-only descriptor, or rely on ExternalLock, and serve as on a full disk.
"""

import subprocess
import sys

from audit_client import add_laptop, post_text, read_texts, wait_for_count
from cluster import CheckError
from netlab import IS_CONTROL, Lab, start_connected
from record_support import PromiseError, run_reduced_case

CHANNEL = "jobs"


def run_read_only_holder(lab: Lab) -> str:
    """--control leaves the file system writable."""
    follower = lab.add_contact("follower", channels=(CHANNEL,))
    holder, author, _ = (add_laptop(lab, name, (CHANNEL,)) for name in ("holder", "author", "other"))
    volume = lab.move_to_tmpfs(holder, 64)
    start_connected(lab.nodes)
    post_text(author, CHANNEL, "job")
    for node in lab.nodes:
        node.kill_process()
    follower.erase_store()
    follower.start_process()
    if not IS_CONTROL:
        subprocess.run(["mount", "-o", "remount,ro", str(volume)], check=True)
    try:
        holder.start_process()
        wait_for_count(follower, CHANNEL, 1)
    except CheckError as error:
        raise PromiseError(f"the follower has {read_texts(follower, CHANNEL)}, expected ['job']: {error}") from None
    return f"the follower has {read_texts(follower, CHANNEL)}"


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_read_only_holder))

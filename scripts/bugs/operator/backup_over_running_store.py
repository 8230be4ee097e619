#!/usr/bin/env python3
"""An operator copies a backup over the `store/` of a running holder; the node keeps acknowledging posts whose predecessors the copy has destroyed, and such a post is lost when that holder is the only one that returns.

Kind: loss
Trigger: rare fault
Promise: S19, S1, S3
Got: The post was `saved` with that holder. After its restart, a follower that was linked to it for 60 s had 1 of 702 messages.
Cause: `cp` overwrites in place, so `lock` keeps its file key and StoreLock.requireIntactStore passes. AppendFile checks only the active segment, which a backup from before that segment leaves alone, while it truncates the sealed one.
Fix: Write a random token into `lock` at each start, and compare it, or the file's size and time, in each commit.
"""

import json
import os
import subprocess
import sys
import time

from audit_client import get_channel_path, post_lines, post_text, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import add_phones, list_segments, poll_condition, require_promise, run_case, stop_nodes, try_read_texts

PADDING_BYTES = 25_000


def run_backup_over_running_store(lab: Lab) -> str:
    holder = lab.add_contact("holder")
    author, *others = add_phones(lab, "phone", 3)
    start_connected(lab.nodes)
    post_text(author, CHANNEL, "first")
    holder.stop_process()
    backup = holder.copy_store()
    holder.start_process()
    wait_until_connected(lab.nodes)
    message_count = 1
    while len(list_segments(holder)) < 2:
        post_lines(author, CHANNEL, [f"report {os.urandom(PADDING_BYTES).hex()}" for _ in range(50)])
        message_count += 50
    wait_for_count(holder, CHANNEL, message_count)
    time.sleep(2)

    if not IS_CONTROL:
        subprocess.run(["cp", "-a", f"{backup.directory}/.", str(holder.store_directory)], check=True)
    reply = json.loads(author.call_api("POST", f"{get_channel_path(CHANNEL)}/messages?timeout_ms=10000", b"last").body)
    if holder.id not in reply["holders"]:
        return f"the holder has not acknowledged; the post is {reply['state']}"
    stop_nodes([author, *others, holder])
    (reader,) = add_phones(lab, "reader", 1)
    start_connected([holder, reader])
    has_post = poll_condition(lambda: "last" in try_read_texts(reader), 60)
    summary = f"the holder acknowledged the post; a follower that is linked to it has {len(try_read_texts(reader))} of {message_count + 1} messages"
    require_promise(has_post, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_backup_over_running_store))

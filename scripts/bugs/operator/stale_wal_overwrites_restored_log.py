#!/usr/bin/env python3
"""An operator restores an older backup, stops the node and copies the newer backup over it; the leftover `wal` overwrites saved posts.

Kind: loss
Trigger: rare fault
Promise: U1 ("Stop the node and copy its data directory") and B1: one holder that returns with its log is enough.
Got: The four holders of 101 saved posts are lost, and one has two backups. The operator first restores the older one, and the node receives
    other members' new posts. After SIGTERM, `cp -a` copies the newer backup over the data directory. That backup has no `wal`, so the
    previous one stays. The start damages the restored segment, and a follower never gets most of the saved posts. The control run
    deletes the data directory before the copy.
Cause: A graceful stop does not flush and delete `wal`. WalEntry.fileId is a file's first 8 bytes, which all histories from one backup
    share, so WalReplay.replayFile writes the entries of the other history over intact records.
Fix: Flush and delete `wal` at a stop. Let a replay skip an entry unless the bytes before it have a checksum that the entry records.
"""

import shutil
import subprocess
import sys

from audit_client import post_text, wait_for_condition, wait_for_count
from cluster import CATCH_UP_TIMEOUT_S, require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import add_phones, count_texts, describe_progress, poll_condition, require_promise, run_case, stop_nodes, try_read_messages

POST_COUNT = 100


def run_scenario(lab: Lab) -> str:
    device = lab.add_contact("device")
    lost_holders = add_phones(lab, "lost", 3)
    write_ahead_log = device.store_directory / "wal"
    start_connected(lab.nodes)
    texts = [f"saved-{index}" for index in range(POST_COUNT + 1)]
    post_text(lost_holders[0], CHANNEL, texts[0])
    device.stop_process()
    older_backup = shutil.copytree(device.data_directory, lab.directory / "older-backup")
    start_connected([device])
    wait_until_connected(lab.nodes)
    for text in texts[1:]:
        post_text(lost_holders[0], CHANNEL, text)
    wait_for_count(device, CHANNEL, len(texts))
    wait_for_condition(lambda: not write_ahead_log.exists(), "the idle store has not deleted wal")
    stop_nodes([device, *lost_holders])
    newer_backup = shutil.copytree(device.data_directory, lab.directory / "newer-backup")

    shutil.rmtree(device.data_directory)
    shutil.copytree(older_backup, device.data_directory)
    follower, *_ = members = add_phones(lab, "member", 3)
    start_connected([device, *members])
    for index in range(POST_COUNT):
        post_text(follower, CHANNEL, f"later-{index}")
    device.stop_process()
    print("the stopped node has left wal:", write_ahead_log.exists())
    if IS_CONTROL:
        shutil.rmtree(device.data_directory)
        device.data_directory.mkdir()
    subprocess.run(["cp", "-a", f"{newer_backup}/.", str(device.data_directory)], check=True)
    start_all([device])
    wait_until_connected([device, *members])

    is_complete = poll_condition(lambda: count_texts(follower, texts) == len(texts), CATCH_UP_TIMEOUT_S)
    require_condition(count_texts(follower, texts) > 0, "the follower lacks the post of the older backup")
    summary = (
        f"a follower has {count_texts(follower, texts)} of the backup's {len(texts)} saved posts ({describe_progress(follower)});"
        f" a read at the restored device ends with {try_read_messages(device)[1]}"
    )
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A restored author's log has three posts whose epoch is lost; no member's stream ever reaches that author's later saved post.

Kind: hang
Trigger: rare fault
Promise: P2, B2; docs/private-channels.md: "If that has lost the epoch in a restore, a read fails likewise."
Got: The member is caughtUp with all messages, and its read stays 200 and empty. With one such post, it gets 410 `unreadable`, and then the saved post.
Cause: PrivateReader.hasReadableSuccessor tests only the next message of each listed device. After the first lost post, that is the second one,
  so the first stays PENDING until another member posts. Two pass only because ChannelSource.findOverdueEnd first tests the second.
Fix: Continue the search past the messages that are overdue or have a lost epoch.
"""

import shutil
import sys
import time

from access_support import add_devices, describe_channel, poll_condition, read_texts_across_refusals, require_promise, run_bug, wait_until_confirmed
from audit_client import create_private_channel, post_text, set_membership, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected

LOST_POST_COUNT = 1 if IS_CONTROL else 3
TIMEOUT_S = 120  # Both the reader and the author wait for 30 s.


def run_lost_epoch_posts_block_stream(lab: Lab) -> str:
    """--control makes one post during the backup."""
    contact, author, member, holder, removed = add_devices(lab, "contact", "author", "member", "holder", "removed")
    start_connected(lab.nodes)
    channel = create_private_channel(author, "hr", [contact, member, holder, removed])
    wait_until_confirmed(author, channel, [contact, member, holder, removed])
    post_text(author, channel, "first")
    for node in (member, holder, removed):
        node.stop_process()
    # The documented order of a hot backup: the segments follow all other files.
    backup_directory = lab.directory / "backup"
    shutil.copytree(author.data_directory, backup_directory)
    set_membership(author, channel, removed, False)
    for index in range(LOST_POST_COUNT):
        post_text(author, channel, f"unsaved{index}", wait="stored")
    wait_for_count(author, channel, 1 + LOST_POST_COUNT)
    time.sleep(3)
    for path in author.store_directory.rglob("*.segment"):
        shutil.copy(path, backup_directory / path.relative_to(author.data_directory))

    # The author's only peer is lost for good, with the new epoch. A new contact replaces it.
    for node in (author, contact):
        node.kill_process()
    lab.nodes.remove(contact)
    lab.add_contact("replacement", channels=()).start_process()
    shutil.rmtree(author.data_directory)
    shutil.copytree(backup_directory, author.data_directory)
    for node in (author, member, holder):
        node.start_process()
    wait_until_connected([node for node in lab.nodes if node is not removed], 60)
    post_text(author, channel, "last")
    wait_for_count(member, channel, 2 + LOST_POST_COUNT)
    start_time = time.monotonic()
    is_read = poll_condition(lambda: "last" in read_texts_across_refusals(member, channel), TIMEOUT_S)
    summary = (
        f"after {time.monotonic() - start_time:.0f} s the member reads {read_texts_across_refusals(member, channel)},"
        f" {describe_channel(member, channel)}"
    )
    require_promise(is_read, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_lost_epoch_posts_block_stream))

#!/usr/bin/env python3
"""Reads fail for 25 s while an author saves an unfollowed channel's posts again; UNSAVED then shows 0, and retiring it loses them.

Kind: loss
Trigger: rare fault
Promise: P22, S8, S11
Got: The holders of 10 posts were revoked. 30 s after the last failed read, the status had no unsaved post and no uncounted channel. The
author, whose log was intact, was retired, and a follower got none of the posts.
Cause: After 10 s of read errors the own messages count as lost, so the log has no own head, and SaveCoverage finds nothing unsaved.
ChannelTable.closeChannel then records an empty set of holders, and archiveLog forgets the log, as in read_error_forgets_archive.
Fix: Keep a channel open, and list it as uncounted, while its own feed has unreadable messages.
"""

import sys
import time

from audit_client import follow_channel, get_channel_path, run_authority_command
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from storage_support import (
    DiskFaults, add_member, create_texts, describe_progress, poll_until, read_stream, require_promise, require_setup, run_script,
    save_texts, stop_nodes,
)

FAULT_DURATION_S = 25
SAVING_DELAY_S = 30
TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    author = lab.add_contact("author")
    holders = [add_member(lab, f"holder{index}") for index in range(3)]
    faults = DiskFaults(lab, author)
    start_connected(lab.nodes)
    texts = create_texts("report", 10)
    save_texts(author, CHANNEL, texts)
    author.call_api("DELETE", get_channel_path(CHANNEL))
    stop_nodes(holders)
    replacements = [lab.add_contact(f"replacement{index}", channels=()) for index in range(3)]
    start_all(replacements)
    wait_until_connected([author, *replacements])
    time.sleep(20)  # The author closes the log, once its links to the holders have ended.

    if not IS_CONTROL:
        faults.set_faults(["read"], [f"{author.store_directory}/*.segment"])
    for holder in holders:
        run_authority_command(lab, author, "device", "revoke", holder.id)
    time.sleep(FAULT_DURATION_S)
    faults.clear_faults()
    require_setup(IS_CONTROL or faults.count_faults(), "the author has not read its segment")
    time.sleep(SAVING_DELAY_S)
    status = author.get_status()
    if status["unfollowedUnsavedCounts"] or status["uncountedChannels"]:
        return "the status shows unsaved posts, so the device is not retired"
    author.stop_process()
    reader = replacements[0]
    follow_channel(reader, CHANNEL)
    is_complete = poll_until(lambda: read_stream(reader).texts == texts, TIMEOUT_S)
    summary = (
        f"the author was retired with 0 under UNSAVED, and a follower has {len(read_stream(reader).texts)} of its {len(texts)} posts "
        f"({describe_progress(reader)})"
    )
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

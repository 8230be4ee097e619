#!/usr/bin/env python3
"""The sync of an author's record of a save hangs while a holder is erased; it later reports the post as `saved` by that holder.

Kind: wrong answer
Trigger: rare fault
Promise: S18 ("An acknowledgement counts toward `saved` only while its link is open"), S10
Got: The post is `stored` until 10 s after the erasure, and then turns `saved`, with the erased device as its third holder.
Cause: Only SaveTracker.retryRecords checks Batch.holders again, and it runs only after a failure. After a slow sync that succeeds,
    onRecordSynced takes the copy in heldBatches, and checks only for revocations.
Fix: In onRecordSynced, release a held batch unless Batch.holders still has each member of the copy.
"""

import json
import sys
import time

from audit_client import get_channel_path, post_text, wait_for_condition, wait_for_count
from fault_support import DiskFaults
from netlab import CHANNEL, IS_CONTROL, Lab, get_peer_ids, start_connected
from record_support import require_promise, run_reduced_case


def run_scenario(lab: Lab) -> str:
    """--control keeps the third holder online."""
    *holders, third = [lab.add_contact(f"holder{index}") for index in range(3)]
    author = lab.add_private_node("author")
    faults = DiskFaults(lab, author)
    start_connected([*holders, author])
    message_id = post_text(author, CHANNEL, "post", wait="stored")
    for holder in holders:
        wait_for_count(holder, CHANNEL, 1)

    def get_reply() -> dict:
        return json.loads(author.call_api("GET", f"{get_channel_path(CHANNEL)}/messages/{message_id}").body)

    faults.set_faults(["hang"], [author.store_directory / name for name in ("outbox", "wal")])
    third.start_process()
    wait_for_count(third, CHANNEL, 1)
    time.sleep(5)
    if not IS_CONTROL:
        third.stop_process()
        third.erase_store()
        wait_for_condition(lambda: third.id not in get_peer_ids(author), "the author keeps its link to the erased holder")
    time.sleep(10)
    if author.get_status()["channels"][CHANNEL]["unsavedCount"] != 1:
        raise RuntimeError("the post was saved during the hung sync")
    faults.clear_faults()
    time.sleep(5)
    reply = get_reply()
    summary = f"the post is {reply['state']}, and its holders {'include' if third.id in reply['holders'] else 'exclude'} {third.name}"
    require_promise(third.id in get_peer_ids(author) or third.id not in reply["holders"], f"{summary}, which was erased while the post was still `stored`")
    return summary


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_scenario))

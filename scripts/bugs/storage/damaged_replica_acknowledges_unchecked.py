#!/usr/bin/env python3
"""One bit flips near the end of a stopped replica's log of 1 GB; 16 s after its restart it acknowledges later posts without waiting for its check, and can never serve them.

Kind: loss
Trigger: ordinary fault
Promise: S1, B14
Got: The replica acknowledged 40 posts, and as their only holder supplied none of them. The control posts right after the start: the
check then runs at full speed, and peers repair the damage before the acknowledgement.
Cause: CheckSchedule.isOpeningCheckPending counts its 15 ticks from the opening, and not from the first request. Without a request the
check reads one segment a second, for all logs together, so anything beyond 480 MB is unchecked when the ticks end.
Fix: Count the ticks from the first call of requestOpeningCheck.
"""

import base64
import json
import os
import sys
import time

from audit_client import get_channel_path
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import (
    add_member, create_texts, damage_content, describe_progress, find_segment, poll_until, require_promise, require_setup,
    run_script, save_texts,
)

LARGE_MESSAGE_COUNT = 15_000
POST_DELAY_S = 16  # CheckSchedule.MAX_OPENING_TICK_COUNT is 15.


def run_scenario(lab: Lab) -> str:
    replica = lab.add_contact("replica", channels=())
    author = add_member(lab, "author")
    others = [add_member(lab, f"member{index}", ()) for index in range(2)]
    start_connected(lab.nodes)
    channel_path = get_channel_path(CHANNEL)
    for index in range(LARGE_MESSAGE_COUNT):
        wait = "stored" if index % 50 else "saved"
        author.call_api("POST", f"{channel_path}/messages?wait={wait}", base64.b64encode(os.urandom(48_000)))
    early_texts, late_texts = create_texts("early", 10), create_texts("late", 40)
    require_setup(replica.id in save_texts(author, CHANNEL, early_texts), "the contact is no holder")
    time.sleep(2)
    replica.stop_process()
    damage_content(find_segment(replica, early_texts[2].encode()), early_texts[2].encode())
    replica.start_process()
    time.sleep(0 if IS_CONTROL else POST_DELAY_S)
    reply = json.loads(author.call_api("POST", f"{channel_path}/lines?timeout_ms=40000", "\n".join(late_texts).encode()).body)
    require_promise(replica.id in reply["holders"], f"the replica has not acknowledged the posts after 40 s: {reply}")
    for node in (author, *others):
        node.kill_process()

    follower = add_member(lab, "follower")
    follower.start_process()
    wait_until_connected([replica, follower])
    expected_count = LARGE_MESSAGE_COUNT + len(early_texts) + len(late_texts)
    is_complete = poll_until(lambda: follower.get_status()["channels"][CHANNEL]["messageCount"] == expected_count, 90)
    summary = f"of {expected_count} messages that the replica has acknowledged, the follower has {describe_progress(follower)}"
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

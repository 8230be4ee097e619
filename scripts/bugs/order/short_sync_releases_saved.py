#!/usr/bin/env python3
"""A phone saves two posts with a sync and disconnects; after the loss of its store it releases the saved first one, and readers get the second first.

Kind: wrong answer
Trigger: ordinary fault
Promise: O6, O1, B3
Got: The device stream is [job1, chat1, chat2, job2]. The store was lost over 20 s after sync had reported job2 as saved, and the holders of
    jobs were offline for the next minute.
Cause: LengthPublisher.publishLengths delays the statement of a saved length by 1 s for an author that has published one within 10 minutes.
    StatusReader.readSyncResult does not wait for it, so it is signed offline. The window of one second lasts until the next session.
Fix: Sign the pending statement before sync returns and at a disconnect, and let sync wait until a peer has it.
"""

import json
import sys
import time

from audit_client import post_text
from netlab import IS_CONTROL, Lab, LabNode, start_all
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, RELEASE_TIMEOUT_S, add_laptops, add_phone, get_post_state, poll_for_texts, read_stream_texts, require_order,
    require_setup, run_script, start_current, stop_nodes, wait_for_texts,
)

OFFLINE_DURATION_S = 20


def save_pair_in_session(author: LabNode, job_text: str, chat_text: str) -> None:
    """Posts both texts offline, and then calls sync and disconnect, as in docs/android.md."""
    job_id = post_text(author, JOBS, job_text, wait="stored")
    post_text(author, CHAT, chat_text, wait="stored")
    reply = json.loads(author.call_api("POST", "/v1/sync").body)
    time.sleep(3 if IS_CONTROL else 0)
    author.set_online(False)
    require_setup(reply["unsavedCount"] == 0 and get_post_state(author, JOBS, job_id) == "saved", f"the sync returned {reply}")


def run_short_sync_releases_saved(lab: Lab) -> str:
    """--control stays online for 3 s after each sync."""
    holders = add_laptops(lab, 3, BOTH_CHANNELS)
    author = lab.add_private_node("author", channels=BOTH_CHANNELS)
    reader = add_phone(lab, "reader", BOTH_CHANNELS)
    chat_holder = add_phone(lab, "chat-holder", (CHAT,))
    start_current(lab.nodes)
    author.set_online(False)
    save_pair_in_session(author, "job1", "chat1")
    wait_for_texts(reader, ["job1", "chat1"])
    reader.stop_process()
    time.sleep(5)
    save_pair_in_session(author, "job2", "chat2")
    wait_for_texts(chat_holder, ["chat2"], CHAT)
    time.sleep(OFFLINE_DURATION_S)
    stop_nodes([author, *holders])

    author.erase_store()
    start_all([author, reader])
    wait_for_texts(reader, ["chat2"], CHAT)
    poll_for_texts(reader, ["chat2"], RELEASE_TIMEOUT_S)
    require_setup("job2" not in read_stream_texts(reader, JOBS), "an online member holds job2")
    holders[0].start_process()
    wait_for_texts(reader, ["job2", "chat2"])
    return f"the device stream is {require_order(reader, ['job1', 'chat1', 'job2', 'chat2'])}"


if __name__ == "__main__":
    sys.exit(run_script(run_short_sync_releases_saved))

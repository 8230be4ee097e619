#!/usr/bin/env python3
"""A device posts with an empty store, and is then restored from a backup with an unsigned post; new readers get that post after its successor.

Kind: wrong answer
Trigger: rare fault
Promise: B3, O1, O3
Got: A new reader's device stream is [job1, chat1, chat2, job3, job2]. job2 was posted before chat2 on the same disk, both are saved, and no
    release was signed. record/run_load.py showed it as device_order with seed 881005.
Cause: chat2 names the draft job2, and job3 names the recovered chat2. FeedWriter.sequencePosts signs the restored draft at the end of the
    recovered feed, after job3, which closes a cycle of dependencies. StreamMerger.selectWaitingRun breaks it at chat2.
Fix: Sign a restored draft as a branch from the backup's head if a recovered own message follows one of its successors.
"""

import sys

from audit_client import get_progress, post_text, wait_for_condition
from netlab import IS_CONTROL, Lab, start_all
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, read_stream_texts, require_order, require_setup, run_script, start_current,
    stop_nodes, wait_for_texts, wait_until_saved,
)


def run_restored_draft_follows_successor(lab: Lab) -> str:
    """--control omits job3, the post between the loss of the store and the restore."""
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder, reader = add_phone(lab, "chat-holder", (CHAT,)), add_phone(lab, "reader", BOTH_CHANNELS)
    start_current([*laptops, chat_holder])
    post_text(author, JOBS, "job1")
    post_text(author, CHAT, "chat1")
    wait_for_texts(chat_holder, ["chat1"], CHAT)
    stop_nodes(laptops)

    # The evidence of the missing job1 keeps job2 unsigned.
    author.erase_store()
    author.start_process()
    wait_for_texts(author, ["chat1"], CHAT)
    wait_for_condition(lambda: get_progress(author, JOBS)["syncState"] == "behind", "the author has no evidence of job1")
    job_id = post_text(author, JOBS, "job2", wait="stored")
    post_text(author, CHAT, "chat2", wait="stored")
    wait_for_texts(chat_holder, ["chat2"], CHAT)
    require_setup("job2" not in read_stream_texts(author, JOBS), "job2 is signed")
    author.stop_process()
    backup = author.copy_store()

    author.erase_store()
    start_current(laptops)
    wait_for_texts(author, ["chat2"], CHAT)
    if not IS_CONTROL:
        post_text(author, JOBS, "job3")
    author.stop_process()
    author.restore_store(backup)
    author.start_process()
    wait_until_saved(author, JOBS, job_id)

    start_all([reader])
    wait_for_texts(reader, ["job2"], JOBS)
    wait_for_texts(reader, ["job2", "chat2"])
    print(f"the device stream is {read_stream_texts(reader)}")
    return f"the device stream has {require_order(reader, ['job1', 'chat1', 'job2', 'chat2'])}"


if __name__ == "__main__":
    sys.exit(run_script(run_restored_draft_follows_successor))

#!/usr/bin/env python3
"""An author that has lost its store is `behind` on a signed saved length of one channel; its next post in another overtakes that saved post.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O2
Got: the device stream of a follower of jobs and notes is [note, job], although the author was `behind` in jobs when it posted `note`.
Cause: `chat` was posted before `job` was saved, so its header names `job` as unsaved, and a statement records the save.
Publisher.addNamedHeads takes only the dependencies that a header marks as saved. A saved length becomes evidence, but no EvidencedHeads entry.
Fix: also follow a recovered unsaved dependency, at least once a saved length covers it.
"""

import sys

from audit_client import get_progress, post_text, wait_for_condition
from netlab import IS_CONTROL, Lab, start_all
from order_support import (
    CHAT, JOBS, add_laptops, add_phone, poll_for_texts, post_unsaved_pair, require_order, run_script, start_current, stop_nodes,
    wait_for_texts,
)

NOTES = "notes"


def run_wiped_author_omits_saved_length(lab: Lab) -> str:
    """--control posts `chat` after `job` is saved."""
    author, jobs_holder, *_ = laptops = add_laptops(lab, 4, (JOBS, CHAT, NOTES))
    phones = [add_phone(lab, f"phone{index}", (CHAT, NOTES)) for index in range(3)]
    reader = add_phone(lab, "reader", (JOBS, NOTES))
    start_current(laptops)
    if IS_CONTROL:
        post_text(author, JOBS, "job")
        post_text(author, CHAT, "chat")
    else:
        post_unsaved_pair(author, jobs_holder, "job", "chat")
    start_current(phones)
    wait_for_texts(phones[0], ["chat"], CHAT)
    stop_nodes(laptops)

    author.erase_store()
    author.start_process()
    wait_for_condition(lambda: get_progress(author, JOBS)["syncState"] == "behind", "the author is not behind in jobs")
    post_text(author, NOTES, "note")
    reader.start_process()
    wait_for_texts(reader, ["note"], NOTES)
    poll_for_texts(reader, ["note"], 3)
    start_all([jobs_holder])
    wait_for_texts(reader, ["job", "note"])
    return f"the device stream is {require_order(reader, ['job', 'note'])}"


if __name__ == "__main__":
    sys.exit(run_script(run_wiped_author_omits_saved_length))

#!/usr/bin/env python3
"""An author is killed after a post is saved, restarts while that channel's files cannot be opened, and posts in another; a follower's device stream delivers the later post first.

Kind: wrong answer
Trigger: rare fault
Promise: O2, B16
Got: The follower's device stream was second, first.
Cause: A saved post left the outbox before PostOrder had stored it, so only the unreadable log could name it.
Fix: Write the order before a post leaves the outbox.
"""

import sys

from audit_client import get_progress, post_text, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, stop_nodes


def run_scenario(lab: Lab) -> str:
    author, reader = [lab.add_contact(name, channels=("jobs", "chat")) for name in ("author", "reader")]
    holders = [lab.add_contact(f"holder{index}", channels=("jobs",)) for index in range(3)]
    faults = DiskFaults(lab, author)
    start_connected([author, *holders])
    author.set_online(False)
    post_text(author, "jobs", "first", wait="stored")
    author.kill_process()
    author.start_process()
    require_setup(poll_until(lambda: get_progress(author, "jobs")["unsavedCount"] == 0, 60), "the first post is not saved")
    author.kill_process()
    stop_nodes(holders)
    if not IS_CONTROL:
        faults.set_faults(["open"], list(find_segment(author, b"first").parent.iterdir()))
    start_connected([author, reader])
    post_text(author, "chat", "second", wait="stored")
    wait_for_count(reader, "chat", 1)
    read_stream(reader, None)  # A read fixes the order of the deliverable messages.
    faults.clear_faults()
    require_setup(poll_until(lambda: len(read_stream(reader, None).texts) == 2, 60), "the reader lacks a post")
    texts = read_stream(reader, None).texts
    summary = f"the follower's device stream is {texts}"
    require_promise(texts == ["first", "second"], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

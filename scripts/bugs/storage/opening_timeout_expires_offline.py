#!/usr/bin/env python3
"""An author without `state` is online for 3 s while a log cannot be opened, and returns 12 s after the error has ended; a follower's device stream delivers its later post first.

Kind: wrong answer
Trigger: rare fault
Promise: O2, B16, and docs/storage.md: new posts stay `stored` "for up to 10 s online"
Got: The follower's device stream is second, first. The control run has the same error, and stays online.
Cause: UnreadHeads.openingDeadlineMillis expires while the node is offline, when no opening is retried.
Fix: Count only the time online.
"""

import sys
import time

from audit_client import post_text, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import DiskFaults, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, stop_nodes

CONNECTION_S = 3
ABSENCE_S = 12


def run_scenario(lab: Lab) -> str:
    author = lab.add_contact("author", channels=("jobs", "chat"))
    reader = lab.add_contact("reader", channels=("chat",))
    holders = [lab.add_contact(f"holder{index}", channels=("jobs",)) for index in range(3)]
    faults = DiskFaults(lab, author)
    start_connected([author, *holders])
    post_text(author, "jobs", "first")
    require_setup(author.run_cli("unfollow", "jobs").returncode == 0, "the author cannot unfollow jobs")
    author.channels = ("chat",)
    stop_nodes([author, *holders])
    (author.store_directory / "state").unlink()
    faults.set_faults(["open"], list(find_segment(author, b"first").parent.iterdir()))
    author.start_process(offline=True)
    post_text(author, "chat", "second", wait="stored")
    reader.start_process()
    author.set_online(True)
    wait_until_connected([author, reader])
    time.sleep(CONNECTION_S)
    author.set_online(IS_CONTROL)
    faults.clear_faults()
    time.sleep(ABSENCE_S)
    author.set_online(True)
    wait_for_count(reader, "chat", 1)
    author.stop_process()
    require_setup(reader.run_cli("follow", "jobs").returncode == 0, "the reader cannot follow jobs")
    time.sleep(2)
    read_stream(reader, None)  # A read fixes the order of the deliverable messages.
    holders[0].start_process()
    require_setup(poll_until(lambda: len(read_stream(reader, None).texts) == 2, 60), "the reader lacks a post")
    texts = read_stream(reader, None).texts
    summary = f"the follower's device stream is {texts}"
    require_promise(texts == ["first", "second"], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

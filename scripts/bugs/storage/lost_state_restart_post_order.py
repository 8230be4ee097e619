#!/usr/bin/env python3
"""An author has lost `state`, posts offline during a short read error of another channel's log, and restarts; that post does not follow its earlier one.

Kind: wrong answer
Trigger: rare fault
Promise: O2, B16
Got: The follower's device stream was second, first, although the process that signed the draft could read every log.
Cause: UnreadHeads keeps the awaited channels only in memory, and only a new post fills that set. The next process signs the stored draft as it is.
Fix: Store that a draft lacks the heads of an unopened log, and await them after a restart too.
"""

import sys
import time

from audit_client import post_text, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, stop_nodes


def run_scenario(lab: Lab) -> str:
    """--control omits the second restart, and keeps both disk faults."""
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
    faults.clear_faults()
    if not IS_CONTROL:
        author.stop_process()
        author.start_process(offline=True)
    reader.start_process()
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

#!/usr/bin/env python3
"""An author loses `state`, and posts while the files of an unfollowed channel cannot be opened; a follower's device stream delivers the later post first.

Kind: wrong answer
Trigger: rare fault
Promise: O2, B16
Got: The follower's device stream was second, first, although the read error ended before the author was online.
Cause: Without `state`, only the log names the earlier post, and only the first post of a process tried to open it.
Fix: Retry the opening, and sign the drafts once they can name its head, or after 10 s.
"""

import sys
import time

from audit_client import post_text, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, find_segment, poll_until, read_stream, require_promise, require_setup, run_script, stop_nodes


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
    if not IS_CONTROL:
        faults.set_faults(["open"], list(find_segment(author, b"first").parent.iterdir()))
    author.start_process(offline=True)
    post_text(author, "chat", "second", wait="stored")
    faults.clear_faults()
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

#!/usr/bin/env python3
"""A device that has lost its store retries a post, posts in another channel and is restarted; readers hold its posts in that channel for ever.

Kind: hang
Trigger: ordinary fault
Promise: O2, O9, O11, O21
Got: both channels are complete and `caughtUp` on the reader, and every post is saved. The device stream still lacks `reply` and the
author's later post in `chat` after the author has been current for 75 s. SIGTERM does the same as SIGKILL.
The script passes by chance if a tick falls between the reply and the kill.
Cause: `reply` names the retry's draft, which is later dropped for the original. DependencyAuditor.releaseReplacedDrafts releases only the
tags in `unresolved`. addNewDraft does not write that value: only the next tick does, and a shutdown does not. After the restart, `reply`
is saved and has left the outbox, so nothing restores the entry.
Fix: write `unresolved` before a post that has added to it leaves the outbox (Publisher.storeFrontier), or release every replaced draft.
"""

import sys
import time

from audit_client import add_laptop, get_progress, post_text, read_texts, wait_for_condition, wait_for_count, wait_until_current
from netlab import IS_CONTROL, Lab, start_all, start_connected
from record_support import require_promise, run_reduced_case

CHANNELS = ("jobs", "chat")
RELEASE_TIMEOUT_S = 75


def run_restart_forgets_named_retry(lab: Lab) -> str:
    """--control kills the author 3 s after the reply."""
    lab.add_contact("contact", channels=("chat",))
    add_laptop(lab, "chat-holder", ("chat",))
    author, reader, jobs_holder = add_laptop(lab, "author", CHANNELS), add_laptop(lab, "reader", CHANNELS), add_laptop(lab, "jobs-holder", CHANNELS)
    start_connected(lab.nodes)
    post_text(author, "jobs", "job1", key="job-1")
    post_text(author, "jobs", "job2", key="job-2")
    post_text(author, "chat", "hello")
    wait_for_count(jobs_holder, "jobs", 2)
    wait_for_count(jobs_holder, "chat", 1)
    first_nodes = list(lab.nodes)
    late_holder = lab.add_private_node("late-holder", channels=("chat",))
    late_holder.start_process()
    wait_for_count(late_holder, "chat", 1)
    wait_until_current(late_holder, "chat")
    for node in lab.nodes:
        node.kill_process()
    for node in first_nodes:
        if node is not jobs_holder:
            node.erase_store()

    # The author recovers `hello`. The holder of the jobs is offline, so their retries stay drafts.
    start_connected([node for node in lab.nodes if node is not jobs_holder])
    wait_for_condition(lambda: get_progress(author, "jobs")["syncState"] == "behind", "the author has no evidence of its jobs")
    post_text(author, "jobs", "job1", key="job-1", wait="stored")
    post_text(author, "chat", "status")  # The first post that names a draft waits 3 s, and so for a tick.
    post_text(author, "jobs", "job2", key="job-2", wait="stored")
    post_text(author, "chat", "reply")
    time.sleep(3 if IS_CONTROL else 0)
    author.restart_process()
    assert read_texts(author, "jobs") == [], "a replica has supplied the jobs"

    start_all([jobs_holder])
    wait_for_condition(lambda: get_progress(author, "jobs")["unsavedCount"] == 0, "the retries are not saved")
    post_text(author, "chat", "later")
    wait_for_count(reader, "jobs", 2)
    wait_until_current(author, "jobs")
    deadline = time.monotonic() + RELEASE_TIMEOUT_S
    while "later" not in (texts := read_texts(reader)) and time.monotonic() < deadline:
        time.sleep(1)
    require_promise("later" in texts, f"after {RELEASE_TIMEOUT_S} s the device stream has {texts}, and `chat` has {read_texts(reader, 'chat')}; {reader.describe_status()}")
    return f"the device stream has {texts}"


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_restart_forgets_named_retry))

#!/usr/bin/env python3
"""A reader that is `behind` sets a `since` that excludes nothing, and then reports `caughtUp` without the saved posts that it lacks.

Kind: wrong answer
Trigger: ordinary fault
Promise: C8, C16, O26
Got: syncState=current in jobs with 0 of 2 saved messages, both a day newer than `since`, while chat has heldCount=2 for them. In the
    control run each post is saved before the next names it, so that there is no saved length, and the reader stays behind.
Cause: DependencyReporter reports a saved length as a dependency with the timestamp 0. DependencyEvidence keeps one dependency for each
    author, so the length replaces a lower dependency that has a timestamp; any `since` then excludes and erases it.
Fix: Keep the timestamp of the replaced dependency, or keep lengths and dependencies separately.
"""

import sys
import time

from audit_client import DAY_S, follow_channel, get_progress, get_time_ms, post_text, wait_for_condition
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, follow_offline, post_unsaved_pair, read_stream_texts, require_not_caught_up,
    run_script, start_current, stop_nodes, wait_for_texts,
)


def run_saved_length_erases_evidence(lab: Lab) -> str:
    author, jobs_holder, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder = add_phone(lab, "chat-holder", (CHAT,))
    reader = add_phone(lab, "reader")
    start_current(laptops)
    post_text(author, JOBS, "job1")
    post_text(author, CHAT, "chat1")
    if IS_CONTROL:
        post_text(author, JOBS, "job2")
        post_text(author, CHAT, "chat2")
    else:
        post_unsaved_pair(author, jobs_holder, "job2", "chat2")
    time.sleep(3)  # The author publishes the saved length.
    start_current([chat_holder])
    wait_for_texts(chat_holder, ["chat2"], CHAT)
    stop_nodes(laptops)

    follow_offline(reader, {JOBS: {}, CHAT: {}})
    wait_for_texts(reader, ["chat2"], CHAT)
    wait_for_condition(lambda: get_progress(reader, JOBS)["syncState"] == "behind", "the reader is not behind in jobs")
    time.sleep(3)
    follow_channel(reader, JOBS, since=get_time_ms() - DAY_S * 1000)
    read_stream_texts(reader)
    held_count = get_progress(reader, CHAT)["heldCount"]
    return require_not_caught_up(reader, JOBS, 2, 25, f"chat has heldCount={held_count}, for those messages")


if __name__ == "__main__":
    sys.exit(run_script(run_saved_length_erases_evidence))

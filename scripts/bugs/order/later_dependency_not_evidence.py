#!/usr/bin/env python3
"""A reader gets two headers that name missing saved posts of another channel; once it has the first post, it reports `caughtUp` without the second.

Kind: wrong answer
Trigger: plain use
Promise: C8
Got: syncState=current in jobs with 1 of 2 saved messages, while the device stream holds the message that names the second.
Cause: DependencyEvidence.addDependency drops a higher dependency while an earlier candidate of that author is missing, unless it is
from a backlog. A range counts as live whenever its channel is current, which includes a fetch of up to 128 messages. No header is read again.
Fix: keep the highest dependency too, with its own due time.
"""

import os
import sys
import time

from audit_client import get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, read_stream_texts, require_not_caught_up, run_script, start_current, stop_nodes,
    wait_for_texts,
)


def run_later_dependency_not_evidence(lab: Lab) -> str:
    """--control posts short messages, which arrive in one range."""
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder, jobs_holder = add_phone(lab, "chat-holder", (CHAT,)), add_phone(lab, "jobs-holder", (JOBS,))
    reader, neighbor = add_phone(lab, "reader", BOTH_CHANNELS), add_phone(lab, "neighbor", (CHAT,))
    padding = "" if IS_CONTROL else os.urandom(30_000).hex()
    start_current([*laptops, chat_holder, jobs_holder])
    post_text(author, JOBS, "job1")
    wait_for_texts(jobs_holder, ["job1"], JOBS)
    jobs_holder.stop_process()
    post_text(author, CHAT, f"photo1 {padding}")
    post_text(author, CHAT, f"photo2 {padding}")
    post_text(author, JOBS, "job2")
    post_text(author, CHAT, f"photo3 {padding}")
    wait_for_texts(chat_holder, ["photo3"], CHAT)
    stop_nodes([*laptops, chat_holder])

    start_current([reader, neighbor])
    chat_holder.start_process()
    wait_for_texts(reader, ["photo3"], CHAT)
    jobs_holder.start_process()
    wait_for_texts(reader, ["job1"], JOBS)
    time.sleep(25)  # Exceeds both delays after which a dependency becomes evidence.
    read_stream_texts(reader)
    return require_not_caught_up(reader, JOBS, 2, 5, f"chat has heldCount={get_progress(reader, CHAT)['heldCount']}")


if __name__ == "__main__":
    sys.exit(run_script(run_later_dependency_not_evidence))

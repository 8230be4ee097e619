#!/usr/bin/env python3
"""After `forget-backlog` for an author's lost posts, a reader reports `caughtUp` without that author's new saved posts, which a header names.

Kind: wrong answer
Trigger: rare fault
Promise: C8 and docs/promises.md: `caughtUp` is never true "while the device has signed evidence of a backlog".
Got: An author and the three holders of its five posts in `jobs` lose their disks, and the operator runs `forget-backlog` at the author
    and at the reader, as docs/operations.md advises. While the reader is stopped, the author saves a new post in `jobs` and then one in
    `crew`. The reader returns while the new holders of `jobs` are offline. Its device stream holds the post in `crew` for the missing
    one, and `jobs` is `current`. In the control run the reader follows `jobs` only after the new posts, so it forgets nothing, and is `behind`.
Cause: DependencyEvidence.forgotten keeps one sequence number for each author, and addDependency ignores every dependency up to it,
    whatever its tag. The author's new feed starts at 1 again, so none of its posts is evidence until it exceeds the lost feed's length.
Fix: Let a forgotten entry cover only the dependencies that were signed before it: compare the tag, or the timestamp where there is one.
"""

import sys
import time

from audit_client import follow_channel, get_progress, post_text, read_texts, wait_for_condition, wait_for_count
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_all, start_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli, stop_nodes

JOBS = "jobs"


def forget_backlog(node: LabNode) -> None:
    follow_channel(node, JOBS)
    wait_for_condition(lambda: get_progress(node, JOBS)["syncState"] == "behind", f"{node.name} is not behind")
    require_condition(run_cli(node, "forget-backlog", JOBS).returncode == 0, "forget-backlog has failed")
    wait_for_condition(lambda: get_progress(node, JOBS)["caughtUp"], f"{node.name} is not current after forget-backlog")


def run_scenario(lab: Lab) -> str:
    contact = lab.add_contact("contact", device_class="phone")
    reader = lab.add_private_node("reader")
    author, *lost_holders = add_phones(lab, "lost", 4, (CHANNEL, JOBS))
    new_holders = add_phones(lab, "new", 3, (CHANNEL, JOBS))
    start_connected([contact, reader, author, *lost_holders])
    for index in range(5):
        post_text(author, JOBS, f"lost-job-{index}")
    post_text(author, CHANNEL, "old-remark")
    wait_for_count(reader, CHANNEL, 1)
    wait_for_count(contact, CHANNEL, 1)
    require_condition(read_texts(reader) == ["old-remark"], "the reader lacks the old remark")
    stop_nodes([author, *lost_holders])
    author.erase_store()
    author.start_process()
    forget_backlog(author)
    if not IS_CONTROL:
        forget_backlog(reader)
    reader.stop_process()

    start_all(new_holders)
    for holder in new_holders:
        wait_for_count(holder, CHANNEL, 1)
    post_text(author, JOBS, "new-job")
    post_text(author, CHANNEL, "new-remark")
    wait_for_count(contact, CHANNEL, 2)
    stop_nodes([author, *new_holders])
    reader.channels = (CHANNEL, JOBS)
    reader.start_process()
    wait_for_count(reader, CHANNEL, 2)
    time.sleep(20)  # The dependency of a live header becomes evidence after 15 s.
    is_caught_up = poll_condition(lambda: get_progress(reader, JOBS)["caughtUp"], 20)
    texts, progress = read_texts(reader), get_progress(reader, JOBS)
    require_condition(progress["messageCount"] == 0, "a holder of jobs is online")
    summary = (
        f"jobs is {progress['syncState']} with 0 of 1 saved posts; the device stream has {texts},"
        f" and holds {get_progress(reader, CHANNEL)['heldCount']} for that post"
    )
    require_promise(not is_caught_up, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

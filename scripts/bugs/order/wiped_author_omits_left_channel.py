#!/usr/bin/env python3
"""An author leaves a channel, loses its store and recovers a header that names its post there; its next post overtakes that saved post.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O2
Got: the device stream of a follower of jobs and notes is [note, job], although `job` was saved before `note` was posted.
Cause: Publisher.addNamedHeads and EvidencedHeads take a recovered header's dependency only if its channel is open. Before the loss,
PostOrder had the frontier of the unfollowed channel, and every post followed it.
Fix: put the saved dependencies of recovered headers on closed channels into PostOrder.
"""

import sys

from audit_client import get_channel_path, post_text
from netlab import IS_CONTROL, Lab, start_all
from order_support import (
    CHAT, JOBS, add_laptops, add_phone, poll_for_texts, require_order, run_script, start_current, stop_nodes, wait_for_texts,
)

NOTES = "notes"


def run_wiped_author_omits_left_channel(lab: Lab) -> str:
    """--control keeps the author's store."""
    author, *jobs_holders = laptops = add_laptops(lab, 4, (JOBS, CHAT, NOTES))
    phones = [add_phone(lab, f"phone{index}", (CHAT, NOTES)) for index in range(3)]
    reader = add_phone(lab, "reader", (JOBS, NOTES))
    start_current([*laptops, phones[0]])
    post_text(author, JOBS, "job")
    author.call_api("DELETE", get_channel_path(JOBS))
    author.channels = (CHAT, NOTES)
    post_text(author, CHAT, "chat")
    wait_for_texts(phones[0], ["chat"], CHAT)
    stop_nodes(laptops)

    if not IS_CONTROL:
        author.erase_store()
    start_current([author, *phones[1:]])
    wait_for_texts(author, ["chat"], CHAT)
    post_text(author, NOTES, "note")
    reader.start_process()
    wait_for_texts(reader, ["note"], NOTES)
    poll_for_texts(reader, ["note"], 3)
    start_all(jobs_holders[:1])
    wait_for_texts(reader, ["job", "note"])
    return f"the device stream is {require_order(reader, ['job', 'note'])}"


if __name__ == "__main__":
    sys.exit(run_script(run_wiped_author_omits_left_channel))

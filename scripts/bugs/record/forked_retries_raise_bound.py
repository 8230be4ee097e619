#!/usr/bin/env python3
"""A device whose feed has once forked loses its store, retries posts of both branches offline and posts on; readers hold its saved post in another channel.

Kind: hang
Trigger: rare fault
Promise: O2, O8, O9
Got: the reader has every message, and both channels are `caughtUp`, but its device stream lacks `reply` while the author is offline.
Cause: FeedWriter.getFrontier bounds a draft's sequence number by the number of drafts. Retries of posts on different branches take no
consecutive numbers, so `new-job` is named as number 3 or later and is signed as number 2. Readers search only from the bound.
Publisher.raiseDraftBounds never lowers one. Only the release of lost posts, after the author has been current for 60 s, ends the wait.
Fix: when `reply` is signed, take the position of the named draft from the whole feed; or count no draft with an idempotency key in a bound
before the own feed is compared.
"""

import sys
import time

from audit_client import add_laptop, get_progress, post_text, read_texts, wait_for_condition, wait_for_count
from netlab import IS_CONTROL, Lab, start_all, start_connected
from record_support import require_promise, run_reduced_case

CHANNELS = ("jobs", "chat")
DELIVERY_TIMEOUT_S = 65


def run_forked_retries_raise_bound(lab: Lab) -> str:
    """--control retries the post of only one branch."""
    reader = lab.add_contact("reader", channels=CHANNELS)
    holders = [reader, add_laptop(lab, "holder0", CHANNELS), add_laptop(lab, "holder1", CHANNELS)]
    author = add_laptop(lab, "author", CHANNELS)
    second_contact = lab.add_contact("second-contact", channels=CHANNELS)
    for index, peers in enumerate((holders, [second_contact])):
        start_connected([*peers, author])
        post_text(author, "jobs", f"job{index}", key=f"job{index}", wait="stored")
        wait_for_condition(lambda: read_texts(peers[0], "jobs") == [f"job{index}"], f"{peers[0].name} lacks job{index}")
        for node in lab.nodes:
            node.kill_process()
        author.erase_store()

    author.start_process()
    for index in range(1 if IS_CONTROL else 2):
        post_text(author, "jobs", f"job{index}", key=f"job{index}", wait="stored")
    post_text(author, "jobs", "new-job", wait="stored")
    post_text(author, "chat", "reply", wait="stored")
    author.set_online(False)
    start_all([*holders, second_contact])
    for node in (*holders, second_contact):
        wait_for_count(node, "jobs", 2)
    author.set_online(True)
    wait_for_condition(lambda: all(get_progress(author, channel)["unsavedCount"] == 0 for channel in CHANNELS), "the author's posts are not saved")
    wait_for_count(reader, "jobs", 3)
    wait_for_count(reader, "chat", 1)
    time.sleep(10)
    author.set_online(False)
    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while "reply" not in (texts := read_texts(reader)) and time.monotonic() < deadline:
        time.sleep(1)
    require_promise("reply" in texts, f"after {DELIVERY_TIMEOUT_S} s the device stream has {texts}, without `reply`; {reader.describe_status()}")
    return f"the device stream has {texts}"


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_forked_retries_raise_bound))

#!/usr/bin/env python3
"""An application runs its node for 6 s online at a time; after one private post it saves no post in any channel.

Kind: promise
Trigger: plain use
Promise: S4, S10
Got: After 9 processes and 54 s online, all 9 open posts are `stored`, and no other device has one. Before
    PrivateDraftBarrier each was saved in its own process. The control run omits the private post.
Cause: The private draft needs 8 s of one connection. PrivateDraftBarrier.stallSeconds is only in memory, so its timeout of
    40 s restarts with each process, and the first open draft blocks its channel permanently.
Fix: Store stallSeconds in the state.
"""

import sys

from access_support import add_devices, get_post_state, poll_condition, require_promise, run_bug, wait_until_confirmed
from audit_client import create_private_channel, follow_channel, post_text, read_texts, wait_for_condition
from netlab import IS_CONTROL, Lab, start_connected

PROCESS_COUNT = 9
CONNECTION_S = 6


def run_short_processes(lab: Lab) -> str:
    contact, administrator, author, _ = add_devices(lab, "contact", "administrator", "author", "holder")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [author])
    wait_until_confirmed(administrator, channel, [author])
    for node in lab.nodes:
        follow_channel(node, "open")
    post_text(author, channel, "private1")
    post_text(author, "open", "initial")
    author.set_online(False)
    if not IS_CONTROL:
        post_text(author, channel, "private2", wait="stored")
    saved_count = 0
    for index in range(PROCESS_COUNT):
        author.stop_process()
        author.start_process(offline=True)
        message_id = post_text(author, "open", f"open{index}", wait="stored")
        author.set_online(True)
        wait_for_condition(lambda: author.get_status()["links"], "the author has no link")
        saved_count += poll_condition(lambda: get_post_state(author, "open", message_id) == "saved", CONNECTION_S)
    summary = (
        f"{saved_count} of {PROCESS_COUNT} processes saved their open post within {CONNECTION_S} s online;"
        f" a follower that is no member of the private channel has {read_texts(contact, 'open')}"
    )
    require_promise(saved_count > 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_short_processes))

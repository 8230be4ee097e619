#!/usr/bin/env python3
"""A phone on a slow link lacks one large saved post of each of eight authors; its sources go offline after 40 s, and it
reports caughtUp without the rest.

Kind: wrong answer
Trigger: plain use
Promise: C3, C5
Got: syncState is `unknown` during the download. Then caughtUp=true, with saved posts missing that were within reach for 40 s.
Cause: The only evidence of a backlog is a whole signed message that the log cannot append yet. For a feed that lacks one message
there is none: that message is appended when it arrives. The offers leave with their peers, and SyncStateMachine.isComparisonComplete
then waits only SEED_TIMEOUT_MILLIS for a lost source, even one that has delivered verified ranges until it left.
Fix: Let a source prove a head without its payload, or store the offers of a source that is delivering, as evidence that
EvidenceWitnesses can retract.
"""

import os
import sys
import time

from audit_client import get_progress
from netlab import CHANNEL, IS_CONTROL, start_connected, wait_until_connected
from storage_support import add_member, describe_progress, poll_until, read_stream, require_promise, require_setup, run_script, stop_nodes

AUTHOR_COUNT = 8
POST_BYTES = 64_000
DOWNLINK_MBIT = 0.064
REACH_TIME_S = 40


def run_single_posts_false_caught_up(lab) -> str:
    """--control lets one author make all posts."""
    first_contact = lab.add_contact("contact", channels=(), device_class="phone")
    last_contact = lab.add_contact("last-contact", channels=(), device_class="phone")
    authors = [add_member(lab, f"author{index}") for index in range(AUTHOR_COUNT)]
    follower = add_member(lab, "follower", device_class="phone")
    start_connected([first_contact, *authors])
    for index, author in enumerate(authors):
        payload = f"photo{index} ".encode() + os.urandom(POST_BYTES)
        (authors[0] if IS_CONTROL else author).save_message(CHANNEL, payload)
    stop_nodes(authors[3:])
    lab.core.limit_rate(follower.host.core_interface, DOWNLINK_MBIT)
    follower.start_process()
    wait_until_connected([first_contact, *authors[:3], follower])
    time.sleep(REACH_TIME_S)
    print(f"with the holders online: {describe_progress(follower)}")
    stop_nodes([first_contact, *authors[:3]])
    last_contact.start_process()

    poll_until(lambda: get_progress(follower, CHANNEL)["caughtUp"], 60)
    is_caught_up = get_progress(follower, CHANNEL)["caughtUp"]
    missing_count = AUTHOR_COUNT - len(read_stream(follower).texts)
    require_setup(missing_count > 0, "the follower has fetched the whole backlog")
    summary = f"after the holders have left, the follower has caughtUp={is_caught_up} and lacks {missing_count} saved posts"
    require_promise(not is_caught_up, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_single_posts_false_caught_up))

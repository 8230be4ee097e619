#!/usr/bin/env python3
"""An author whose feed has once forked is killed just after it has reported a post as `saved`; after the restart it counts and lists that post as unsaved.

Kind: wrong answer
Trigger: ordinary fault
Promise: S14, A8
Got: After each of three kills and offline starts, the state by id was `saved`, but unsavedCount was 1. run_load.py, seed 9404, also has
such posts in GET /v1/posts?state=stored.
Cause: The watermark is written once a second, and SaveCoverage.recoverHolders takes the holders from the outbox only for a feed
with one head. A forked feed keeps two heads for good.
"""

import json
import sys
import time

from audit_client import get_channel_path, get_progress, post_text, read_texts, wait_for_condition, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from record_support import require_promise, run_reduced_case

KILL_DELAY_S = 0.05
POST_COUNT = 3


def run_forked_author_forgets_saved(lab: Lab) -> str:
    """--control keeps the author's store, so that its feed does not fork."""
    author, *peers = nodes = [lab.add_contact(f"member{index}") for index in range(4)]
    for peer in peers[:2]:
        start_connected([author, peer])
        post_text(author, CHANNEL, f"to-{peer.name}", wait="stored")
        wait_for_condition(lambda: f"to-{peer.name}" in read_texts(peer, CHANNEL), f"{peer.name} lacks the post")
        author.stop_process()
        peer.stop_process()
        if peer is peers[0] and not IS_CONTROL:
            author.erase_store()
    start_connected(nodes)
    for node in nodes:
        wait_for_count(node, CHANNEL, 2)
    results = []
    for index in range(POST_COUNT):
        wait_for_condition(lambda: get_progress(author, CHANNEL)["unsavedCount"] == 0, "earlier posts are unsaved")
        time.sleep(2)  # The watermark is written.
        message_id = post_text(author, CHANNEL, f"post{index}")
        time.sleep(KILL_DELAY_S)
        author.kill_process()
        author.start_process(offline=True)
        time.sleep(3)  # The log opens.
        reply = json.loads(author.call_api("GET", f"{get_channel_path(CHANNEL)}/messages/{message_id}").body)
        results.append((reply["state"], len(reply["holders"]), get_progress(author, CHANNEL)["unsavedCount"]))
        author.set_online(True)
    summary = f"(state, holder count, unsavedCount) of each saved post after a restart: {results}"
    require_promise(all(state == "saved" and unsaved_count == 0 for state, _, unsaved_count in results), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_forked_author_forgets_saved))

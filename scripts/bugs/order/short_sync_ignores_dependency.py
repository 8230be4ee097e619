#!/usr/bin/env python3
"""A phone that uses short syncs has a header that names a missing saved post; each later sync returns caughtUp=true without that post.

Kind: wrong answer
Trigger: plain use
Promise: C7, C8, G11
Got: 23 s after the header has arrived, sync returns caughtUp=true in 0.06 s with 1 of 2 saved jobs, while chat has heldCount=1 for the
    missing one. Only a stale follower of jobs is online.
Cause: Only DependencyEvidence.runMaintenance turns a due candidate into evidence, and hasMissingMessage ignores candidates. The first
    tick follows 0.5 to 1 s after MembershipService.connect, and a current peer confirms the channel before it.
Fix: Promote the candidates at a disconnect, as a restart does, and let a missing candidate of a backlog delay `current`.
"""

import json
import sys
import time

from audit_client import get_progress, post_text, wait_for_count
from netlab import IS_CONTROL, Lab, LabNode
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, read_stream_texts, require_promise, require_setup, run_script, start_current,
    stop_nodes, wait_until_current,
)

# Exceeds both delays after which a dependency becomes evidence.
EVIDENCE_DELAY_S = 20
SYNC_COUNT = 3


def run_sync_session(node: LabNode) -> dict:
    """Calls sync and then disconnect, as in docs/android.md. Returns the reply of the sync."""
    start_time = time.monotonic()
    reply = json.loads(node.call_api("POST", "/v1/sync?timeout_ms=5000").body)
    node.set_online(False)
    print(f"sync returned {reply} after {time.monotonic() - start_time:.2f} s")
    return reply


def run_short_sync_ignores_dependency(lab: Lab) -> str:
    """--control keeps the reader online during EVIDENCE_DELAY_S."""
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    chat_holder, stale_holder = add_phone(lab, "chat-holder", (CHAT,)), add_phone(lab, "stale-holder", (JOBS,))
    reader = lab.add_private_node("reader", channels=BOTH_CHANNELS)
    start_current(lab.nodes)
    post_text(author, JOBS, "job1")
    for node in (stale_holder, reader):
        wait_for_count(node, JOBS, 1)
        node.set_online(False)
    post_text(author, JOBS, "job2")
    post_text(author, CHAT, "remark")
    wait_for_count(chat_holder, CHAT, 1)
    stop_nodes(laptops)
    stale_holder.set_online(True)
    wait_until_current(stale_holder, JOBS)
    wait_until_current(chat_holder, CHAT)

    run_sync_session(reader)
    require_setup(get_progress(reader, CHAT)["messageCount"] == 1, "the reader lacks the remark")
    reader.set_online(IS_CONTROL)
    time.sleep(EVIDENCE_DELAY_S)
    reader.set_online(False)
    for index in range(SYNC_COUNT):
        time.sleep(3)
        reply = run_sync_session(reader)
        texts = read_stream_texts(reader)
        summary = (
            f"sync {index + 2} returned caughtUp={reply['caughtUp']} with {get_progress(reader, JOBS)['messageCount']} of 2 saved jobs; "
            f"the device stream has {texts}, and {CHAT} has heldCount={get_progress(reader, CHAT)['heldCount']}"
        )
        require_promise(not reply["caughtUp"], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_short_sync_ignores_dependency))

#!/usr/bin/env python3
"""Two followers return after retention has pruned posts that they missed, and link to each other before any holder; their readers get a later message before the 410.

Kind: wrong answer
Trigger: plain use
Promise: R7
Got: both streams give the later message and only then 410 `pruned`.
Cause: FloorNegotiator.onPeerAdded starts the ReturnBarrier only for the first peer, and the comparison with the other stale
  follower ends it. When a holder links, a feed that attaches is appended at once, while the pruned feed needs a refusal and a poll.
Fix: start the barrier for each new peer while FloorGaps.mayNeedGap is true.
"""

import sys
import time

from audit_client import GAP_MARKER, read_messages, read_texts, read_texts_across_gaps, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, post_texts, require_promise, run_script, set_retention, start_members,
    stop_members, wait_for_floor,
)

MISSED_TEXTS = create_texts("missed")


def run_scenario(lab: Lab) -> str:
    *members, reader, neighbor = add_members(lab, "active", "inactive", "third", "fourth", "reader", "neighbor")
    active_author, inactive_author = members[:2]
    start_members(lab, *lab.nodes)
    post_texts(active_author, ["first"])
    post_texts(inactive_author, ["second"])
    wait_for_condition(lambda: len(read_texts(reader)) == len(read_texts(neighbor)) == 2, "the followers lack the first messages")
    set_retention(lab, lab.nodes, 1)
    cursors = {channel: read_messages(reader, channel)[-1]["cursor"] for channel in (CHANNEL, None)}
    stop_members(reader, neighbor)
    post_texts(inactive_author, MISSED_TEXTS)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)
    advance_clocks(lab, 2)
    start_members(lab, *members)
    wait_for_floor(members, 2 + len(MISSED_TEXTS))
    post_texts(active_author, ["later"])
    if IS_CONTROL:
        start_members(lab, reader)
    else:
        stop_members(*members)
        start_members(lab, reader, neighbor)
        time.sleep(6)
        start_members(lab, *members)
    wait_for_condition(lambda: len(read_texts_across_gaps(reader, None, cursors[None])) == 2, "the reader lacks the gap or the message")
    streams = {channel or "device": read_texts_across_gaps(reader, channel, cursor) for channel, cursor in cursors.items()}
    summary = f"after their cursors the streams give {streams}"
    require_promise(all(texts == [GAP_MARKER, "later"] for texts in streams.values()), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

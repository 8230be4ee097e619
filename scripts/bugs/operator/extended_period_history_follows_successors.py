#!/usr/bin/env python3
"""Retention prunes posts of release 0.1.0, and the operator then extends the period; a new follower gets them after their successors when a holder returns.

Kind: order
Trigger: plain use
Promise: B16, O1
Got: The follower's stream was new0, new1, old0, old1, old2, all of one author. With posts of this release (--control) it is new0, new1.
Cause: FloorServer.checkExpiry compares the holding time with the current period. For a message with a clock and a delivered
successor, RetentionProof.hasEnded uses the shortest period, as docs/retention.md says.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "retention"))

from audit_client import GAP_MARKER, read_texts_across_gaps, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab
from operator_support import get_launcher
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, poll_until, post_texts, require_promise, run_script, set_retention,
    start_members, stop_members, wait_for_floor,
)


def run_scenario(lab: Lab) -> str:
    new_launcher = lab.launcher
    if not IS_CONTROL:
        lab.launcher = get_launcher("BALTIC_OLD")
    author, peer, *_, late_holder = members = add_members(lab, "author", "peer", "member0", "member1", "late")
    start_members(lab, *members)
    old_texts, new_texts = create_texts("old", 3), create_texts("new", 2)
    post_texts(author, old_texts)
    for member in members:
        wait_for_count(member, CHANNEL, len(old_texts))
    stop_members(*members)
    lab.launcher = new_launcher
    start_members(lab, *members)
    set_retention(lab, members, 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)

    (follower,) = add_members(lab, "follower")
    advance_clocks(lab, 3)
    start_members(lab, *members[:4])
    wait_for_floor(members[:4], len(old_texts))
    post_texts(author, new_texts)
    stop_members(author, *members[2:4])
    start_members(lab, follower)
    time.sleep(20)
    set_retention(lab, [peer, follower], 30)
    start_members(lab, late_holder)
    poll_until(lambda: old_texts[0] in read_texts_across_gaps(follower, CHANNEL), 30)
    texts = [text for text in read_texts_across_gaps(follower, CHANNEL) if text != GAP_MARKER]
    summary = f"the follower's stream has {texts}"
    require_promise(texts in (new_texts, old_texts + new_texts), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

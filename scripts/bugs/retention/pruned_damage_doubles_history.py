#!/usr/bin/env python3
"""One bit flips in a message that peers have pruned; after the repair, history pages have each later message of its author twice.

Kind: wrong answer
Trigger: ordinary fault
Promise: O14, O16, S21
Got: The page is [kept2, kept2, kept1, kept1, kept0, kept0, ...], each pair with one offset. run_load.py shows it with seed 9205.
Cause: The repair starts a branch at the peers' floor, which gets copies of the intact messages after the lost one.
HistoryReader.hasEarlierCopy omits a copy only if another has a lower ConversationPosition, and these have equal ones.
Fix: Break the tie, for example by the branch index among the readable copies. findNewestPositions has the same repeats.
"""

import sys
import time
from pathlib import Path

from audit_client import get_channel_path, read_history, read_texts_across_gaps, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, post_texts, require_promise, run_script, set_retention,
    start_members, stop_members, wait_for_floor,
)

sys.path.append(str(Path(__file__).resolve().parent.parent / "storage"))
from storage_support import damage_content, find_segment  # noqa: E402

OLD_TEXTS, KEPT_TEXTS = create_texts("oldest"), create_texts("kept", 3)
REPAIR_DELAY_S = 8


def create_repaired_author(lab: Lab) -> tuple[LabNode, LabNode]:
    """Returns an author whose log has a damaged message that only its peers have pruned, and a peer. --control omits the damage."""
    author, *peers = add_members(lab, "author", "second", "third", "fourth")
    start_members(lab, author, *peers)
    set_retention(lab, [*peers, author], 1)
    post_texts(author, OLD_TEXTS)
    stop_members(author)  # No neighbor has confirmed its clock yet, so its downtime is no holding time.
    time.sleep(PRUNER_DELAY_S)
    stop_members(*peers)

    advance_clocks(lab, 2)
    start_members(lab, *peers, author)
    wait_for_floor(peers, len(OLD_TEXTS))
    post_texts(author, KEPT_TEXTS)
    stop_members(author)
    if not IS_CONTROL:
        damage_content(find_segment(author, OLD_TEXTS[2].encode()), OLD_TEXTS[2].encode())
    start_members(lab, author)
    author.send_request("GET", f"{get_channel_path(CHANNEL)}/history")  # The read detects the damage.
    time.sleep(REPAIR_DELAY_S)
    wait_until_current(author, CHANNEL)
    wait_for_condition(lambda: KEPT_TEXTS[-1] in read_texts_across_gaps(author, CHANNEL), "the author's log is not repaired")
    return author, peers[0]


def run_scenario(lab: Lab) -> str:
    author, _ = create_repaired_author(lab)
    texts = [message["text"] for message in read_history(author, CHANNEL)]
    require_promise([text for text in texts if text in KEPT_TEXTS] == KEPT_TEXTS[::-1], f"the history page is {texts}")
    return f"the history page is {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

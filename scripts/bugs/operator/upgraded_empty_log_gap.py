#!/usr/bin/env python3
"""A device with an empty channel is upgraded while it is offline, and retention prunes what it misses; its reader resumes at an author's sixth post without a 410.

Kind: wrong answer
Trigger: plain use
Promise: R7, R10
Got: the device stream continues after the cursor with the author's sixth post.
Cause: FloorGaps takes an empty log without the state key `opened` for a first follow, which needs no gap. Earlier releases did
  not write that key, so the fix of retention_empty_log_gap does not apply to their stores.
Fix: write the key for every followed channel when the store is migrated.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "retention"))

from audit_client import GAP_MARKER, read_messages, read_texts, read_texts_across_gaps, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, post_texts, require_promise, run_script, set_retention, start_members,
    stop_members, wait_for_floor,
)

OTHER_CHANNEL = "chat"
MISSED_TEXTS = create_texts("missed")


def run_scenario(lab: Lab) -> str:
    new_launcher = lab.launcher
    if not IS_CONTROL:
        lab.launcher = Path(os.environ["BALTIC_PREVIOUS"]).absolute()
    *members, reader = add_members(lab, "author", "second", "third", "fourth", "reader", channels=(CHANNEL, OTHER_CHANNEL))
    author = members[0]
    start_members(lab, *lab.nodes)
    post_texts(author, ["greeting"], OTHER_CHANNEL)
    wait_for_condition(lambda: read_texts(reader) == ["greeting"], "the reader lacks the greeting")
    cursor = read_messages(reader)[-1]["cursor"]
    stop_members(*lab.nodes)
    lab.launcher = new_launcher
    start_members(lab, *members)
    post_texts(author, MISSED_TEXTS)
    set_retention(lab, members, 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)
    advance_clocks(lab, 2)
    start_members(lab, *members)
    wait_for_floor(members, len(MISSED_TEXTS))
    post_texts(author, ["later"])
    start_members(lab, reader)
    wait_for_condition(lambda: "later" in read_texts_across_gaps(reader, None, cursor), "the reader lacks the later message")
    texts = read_texts_across_gaps(reader, None, cursor)
    summary = f"after its cursor the device stream gives {texts}"
    require_promise(texts == [GAP_MARKER, "later"], f"{summary}: the author's 5 earlier posts were removed without a 410")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

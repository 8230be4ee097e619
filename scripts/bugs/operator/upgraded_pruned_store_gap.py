#!/usr/bin/env python3
"""A device whose logs are all empty or pruned is upgraded while it is offline, and retention prunes what it misses in an empty channel; its reader resumes at an author's sixth post without a 410.

Kind: wrong answer
Trigger: plain use
Promise: B16, P13, and promise 3: a reader is told of removed messages before it gets later ones.
Got: After its cursor the device stream gave the later post and no 410. The control, on this release throughout, gets the 410.
Cause: FloorGaps.checkUpgrade recognizes a store of an earlier release by a log with getLogBytes above 0, which excludes pruned records. So the empty channel counts as a new follow, whose first opening covers every gap for 12 hours.
Fix: Decide by the store's format marker or by another value of the earlier release, and write OPENED_KEY for each channel that was followed before the upgrade.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "retention"))

from audit_client import GAP_MARKER, read_messages, read_texts, read_texts_across_gaps, run_authority_command, wait_for_condition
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
        lab.launcher = Path(os.environ["BALTIC_RELEASED"]).absolute()
    *members, reader = add_members(lab, "author", "second", "third", "fourth", "reader", channels=(CHANNEL, OTHER_CHANNEL))
    author = members[0]
    start_members(lab, *lab.nodes)
    post_texts(author, ["greeting"], OTHER_CHANNEL)
    wait_for_condition(lambda: read_texts(reader) == ["greeting"], "the reader lacks the greeting")
    cursor = read_messages(reader)[-1]["cursor"]
    run_authority_command(lab, author, "channel", "set-retention", OTHER_CHANNEL, "--days", "1")
    time.sleep(PRUNER_DELAY_S)
    stop_members(*lab.nodes)
    advance_clocks(lab, 2)
    start_members(lab, *lab.nodes)
    wait_for_condition(lambda: reader.get_status()["channels"][OTHER_CHANNEL]["floorOffset"] == 1, "the greeting is not pruned")
    time.sleep(2)
    stop_members(*lab.nodes)

    lab.launcher = new_launcher
    start_members(lab, *members)
    post_texts(author, MISSED_TEXTS)
    set_retention(lab, members, 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)
    advance_clocks(lab, 4)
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

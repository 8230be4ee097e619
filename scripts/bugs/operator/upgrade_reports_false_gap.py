#!/usr/bin/env python3
"""A device joins a channel after retention has pruned an author's whole feed; after the upgrade its readers get 410 `pruned` although nothing was removed since they began.

Kind: wrong answer
Trigger: plain use
Promise: R7, R10
Got: both streams answer a cursor at their end with 410, and messageCount grows by one.
Cause: Comparisons now name the floor of a feed without messages, which the earlier release never did. FloorGaps covers such
  floors only after a first opening, so each device that joined after the pruning records a gap at its first comparison.
Fix: record no gap for an unknown feed whose floor's clock precedes the device's first message by the retention period.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "retention"))

from audit_client import read_messages, read_texts, read_texts_across_gaps, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, post_texts, require_promise, run_script, set_retention, start_members,
    stop_members, wait_for_floor, wait_for_texts,
)

OLD_TEXTS = create_texts("old")


def run_scenario(lab: Lab) -> str:
    new_launcher = lab.launcher
    if not IS_CONTROL:
        lab.launcher = Path(os.environ["BALTIC_PREVIOUS"]).absolute()
    *members, reader = add_members(lab, "author", "inactive", "third", "fourth", "reader")
    author, inactive_author = members[:2]
    start_members(lab, *members)
    post_texts(inactive_author, OLD_TEXTS)
    set_retention(lab, members, 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)
    advance_clocks(lab, 2)
    start_members(lab, *members)
    wait_for_floor(members, len(OLD_TEXTS))
    post_texts(author, ["first"])
    start_members(lab, reader)
    wait_for_texts([reader], ["first"])
    wait_until_current(reader, CHANNEL)
    wait_for_condition(lambda: read_texts(reader) == ["first"], "the device stream lacks the first message")
    cursors = {channel: read_messages(reader, channel)[-1]["cursor"] for channel in (CHANNEL, None)}
    stop_members(*members, reader)
    lab.launcher = new_launcher
    start_members(lab, *members, reader)
    wait_until_current(reader, CHANNEL)
    post_texts(author, ["second"])
    wait_for_condition(lambda: "second" in read_texts_across_gaps(reader), "the reader lacks the second message")
    streams = {channel or "device": read_texts_across_gaps(reader, channel, cursor) for channel, cursor in cursors.items()}
    summary = f"after their cursors the streams give {streams}"
    require_promise(all(texts == ["second"] for texts in streams.values()), f"{summary}, but nothing was pruned since the reader joined")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

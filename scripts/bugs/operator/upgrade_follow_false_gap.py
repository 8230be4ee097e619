#!/usr/bin/env python3
"""A device follows a channel with pruned history within a minute of its upgrade; its device stream gets 410 `pruned` although nothing was removed since the follow.

Kind: wrong answer
Trigger: plain use
Promise: R7, R10
Got: After its cursor the device stream gave a 410 and then the retained post. The control, on this release throughout, gets only the post.
Cause: FloorGaps.checkUpgrade takes every channel that is first opened within UPGRADE_MILLIS for one that the earlier release followed.
Fix: Write OPENED_KEY for the channels that were followed before the upgrade, and remove the time window.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "retention"))

from audit_client import follow_channel, read_messages, read_texts, read_texts_across_gaps, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, post_texts, require_promise, run_script, set_retention, start_members,
    stop_members, wait_for_floor,
)

OTHER_CHANNEL = "chat"
OLD_TEXTS = create_texts("old")


def run_scenario(lab: Lab) -> str:
    new_launcher = lab.launcher
    if not IS_CONTROL:
        lab.launcher = Path(os.environ["BALTIC_RELEASED"]).absolute()
    members = add_members(lab, "author", "second", "third", "fourth", channels=(CHANNEL, OTHER_CHANNEL))
    (reader,) = add_members(lab, "reader", channels=(OTHER_CHANNEL,))
    author = members[0]
    start_members(lab, *members)
    post_texts(author, OLD_TEXTS)
    set_retention(lab, members, 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)
    advance_clocks(lab, 2)
    start_members(lab, *lab.nodes)
    wait_for_floor(members, len(OLD_TEXTS))
    post_texts(author, ["greeting"], OTHER_CHANNEL)
    wait_for_condition(lambda: read_texts(reader) == ["greeting"], "the reader lacks the greeting")
    cursor = read_messages(reader)[-1]["cursor"]
    post_texts(author, ["retained"])
    stop_members(*lab.nodes)

    lab.launcher = new_launcher
    start_members(lab, *lab.nodes)
    follow_channel(reader, CHANNEL)
    wait_for_condition(lambda: "retained" in read_texts_across_gaps(reader, None, cursor), "the reader lacks the retained message")
    texts = read_texts_across_gaps(reader, None, cursor)
    summary = f"after its cursor the device stream gives {texts}"
    require_promise(texts == ["retained"], f"{summary}, but nothing was pruned since the follow")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

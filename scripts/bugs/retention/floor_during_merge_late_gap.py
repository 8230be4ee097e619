#!/usr/bin/env python3
"""A returning device learns of pruned messages during a step of the device stream's merge; the reader gets the author's later
post in another channel before the 410.

Kind: wrong answer
Trigger: plain use
Promise: R7, O2 (a reader that retention has overtaken is told before it gets later messages)
Got: After its cursor the device stream gives ['later', <pruned>]. run_load.py shows it without a disk fault (seed 9202). Here slow
reads prolong the step, so that it repeats.
Cause: StreamMerger.mergeMessages sets isScanComplete, and then checks the held authors. If a floor and its gap become durable in
between, StoreStreams.findDependency returns SKIPPED, and checkPredecessors trusts the stale isScanComplete.
Fix: In checkPredecessors, wait while the scan offset of the dependency's channel is below its last offset, as read after the lookup.
"""

import sys
import time
from pathlib import Path

from audit_client import GAP_MARKER, get_progress, read_messages, read_texts, read_texts_across_gaps, wait_for_condition, wait_for_count
from netlab import CHANNEL, IS_CONTROL
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, poll_until, post_texts, require_precondition, require_promise,
    run_script, set_retention, start_members, stop_members, wait_for_floor,
)

sys.path.append(str(Path(__file__).resolve().parent.parent / "storage"))
from storage_support import DiskFaults, find_segment  # noqa: E402

OTHER_CHANNEL = "chat"
MISSED_TEXTS = create_texts("missed")
READ_DELAY_MS = 3000


def run_scenario(lab) -> str:
    """--control omits the slow reads."""
    *members, reader = add_members(lab, "author", "second", "third", "fourth", "reader", channels=(CHANNEL, OTHER_CHANNEL))
    (chat_source,) = add_members(lab, "chat-source", channels=(OTHER_CHANNEL,))
    author = members[0]
    start_members(lab, *members, reader)
    post_texts(author, ["first"])
    wait_for_condition(lambda: read_texts(reader) == ["first"], "the reader lacks the first message")
    cursor = read_messages(reader)[-1]["cursor"]
    stop_members(reader)
    post_texts(author, MISSED_TEXTS)
    set_retention(lab, members, 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)

    advance_clocks(lab, 2)
    start_members(lab, *members)
    wait_for_floor(members, 1 + len(MISSED_TEXTS))
    post_texts(author, ["later"], OTHER_CHANNEL)
    start_members(lab, chat_source)
    wait_for_count(chat_source, OTHER_CHANNEL, 1)
    stop_members(*members)
    start_members(lab, reader)
    wait_for_count(reader, OTHER_CHANNEL, 1)
    require_precondition(not read_texts_across_gaps(reader, None, cursor), "the reader does not hold the later post")
    require_precondition(get_progress(reader, OTHER_CHANNEL)["heldCount"] == 1, "heldCount is not 1")
    stop_members(reader)

    start_members(lab, *members)
    faults = DiskFaults(lab, reader)
    if not IS_CONTROL:
        faults.set_faults(["slow_read"], [find_segment(reader, b"later")], READ_DELAY_MS)
    reader.start_process()
    require_precondition(poll_until(lambda: len(read_texts_across_gaps(reader, None, cursor)) >= 2, 60), "no later message and gap")
    texts = read_texts_across_gaps(reader, None, cursor)
    summary = f"after its cursor the device stream gives {texts}"
    require_promise(texts[0] == GAP_MARKER, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

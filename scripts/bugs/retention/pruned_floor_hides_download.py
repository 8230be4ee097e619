#!/usr/bin/env python3
"""A new follower links to a peer that has pruned the backlog that it is fetching from a holder; its stream skips the rest without a 410.

Kind: wrong answer
Trigger: plain use
Promise: O1, R7, R10, R12
Got: old0 to old64 of 120 messages and then `recent`, with no 410 and `current`. The log has the other 55, without offsets.
Cause: a poll in which only the pruner votes (the holder's answer is late) adds its floor as the feed's end, with a deferred gap.
  FeedMatcher.mayBePruned then gives the requested ranges no offsets. They reach the floor, so its successor attaches to their
  branch and not to the floor's, and ChannelIndex.needsGap finds no pending gap.
"""

import base64
import os
import sys
import time

from audit_client import GAP_MARKER, post_lines, read_history, read_texts_across_gaps, wait_for_condition, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, get_peer_ids
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, describe_progress, poll_until, post_texts, require_precondition,
    require_promise, run_script, set_retention, start_members, stop_members, wait_for_floor,
)

OTHER_CHANNEL = "chat"
OLD_TEXTS = [f"old{index}" for index in range(120)]
UPLINK_MBIT = 0.05  # The second range and the vote behind it take longer than the 5 s of a poll.
CORRECTION_TIMEOUT_S = 15


def run_scenario(lab: Lab) -> str:
    """With --control, the pruner stays offline."""
    channels = (CHANNEL, OTHER_CHANNEL)
    author, *_, pruner = first_members = add_members(lab, "author", "second", "third", "pruner", channels=channels)
    holder, reader = add_members(lab, "holder", "reader", channels=channels)
    start_members(lab, *first_members)
    post_lines(author, CHANNEL, [f"{text} {base64.b64encode(os.urandom(750)).decode()}" for text in OLD_TEXTS])
    post_texts(author, ["greeting"], OTHER_CHANNEL)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*first_members)
    advance_clocks(lab, 2)
    start_members(lab, *first_members, holder)
    wait_for_count(holder, CHANNEL, len(OLD_TEXTS))
    set_retention(lab, [*first_members, holder], 1)
    wait_for_floor(first_members, len(OLD_TEXTS))
    pruner.set_online(False)
    post_texts(author, ["recent"])
    stop_members(*first_members[:3])

    holder.host.limit_rate("wan0", UPLINK_MBIT)
    reader.start_process()
    wait_for_count(reader, OTHER_CHANNEL, 1)
    wait_for_count(reader, CHANNEL, 1)
    if not IS_CONTROL:
        pruner.set_online(True)
        wait_for_condition(lambda: pruner.id in get_peer_ids(reader), "the reader has no link to the pruner")
    require_precondition(OLD_TEXTS[-1] not in read_texts_across_gaps(reader, CHANNEL), "the download has ended before the link")
    wait_for_condition(lambda: "recent" in read_texts_across_gaps(reader, CHANNEL), "the reader lacks the recent message")

    def is_complete_or_reported() -> bool:
        texts = read_texts_across_gaps(reader, CHANNEL)
        # A reader from the start is not told of a removed prefix.
        return texts == [*OLD_TEXTS, "recent"][-len(texts):] or texts[-2:] == [GAP_MARKER, "recent"]

    is_valid = poll_until(is_complete_or_reported, CORRECTION_TIMEOUT_S, 1)
    texts = read_texts_across_gaps(reader, CHANNEL)
    summary = (
        f"the stream has {len(set(texts) & set(OLD_TEXTS))} of {len(OLD_TEXTS)} old messages and ends with {texts[-3:]}; "
        f"the device stream ends with {read_texts_across_gaps(reader)[-3:]}; "
        f"history pages have {len(read_history(reader, CHANNEL))} messages ({describe_progress(reader)})"
    )
    require_promise(is_valid, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

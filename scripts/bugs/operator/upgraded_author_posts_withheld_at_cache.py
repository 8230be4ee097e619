#!/usr/bin/env python3
"""Release d823aec prunes an author's post; after the upgrade, a cache that has evicted the channel once omits that author's new posts.

Kind: loss
Trigger: plain use
Promise: B3, O1, U8, and the false-positive rates in docs/budgets.md
Got: No device loses its store. After 24,000 posts of 1 KB and one `evict`, the cache's default stream has 0 of the author's 20 new saved
    posts, and 19 `pruned` errors. The control run prunes on the present release, and the stream has all 20.
Cause: Release d823aec wrote no tombstones, so Tombstones.mayLackOwnPost is true for good, and DiskChannelLog.findRepeatMarks marks every
    later post `may_repeat`. The rest is retention/evict_saturates_tombstone_filter, which needs the loss of the author's store.
Fix: As for that script. The part of its feed that an author lacks must include what an earlier release has pruned.
"""

import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "retention"))

from audit_client import (
    GAP_MARKER, follow_channel, get_channel_path, get_progress, post_lines, post_text, read_texts_across_gaps, wait_for_condition,
    wait_until_current,
)
from netlab import CHANNEL, IS_CONTROL, Lab
from operator_support import get_launcher
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, poll_until, post_texts, require_precondition, require_promise, run_script,
    set_retention, start_members, stop_members, wait_for_floor,
)

MAX_BYTES = 8 << 20
BATCH_COUNT, BATCH_SIZE = 24, 1000
NEW_TEXTS = create_texts("new", 20)


def run_scenario(lab: Lab) -> str:
    new_launcher = lab.launcher
    if not IS_CONTROL:
        lab.launcher = get_launcher("BALTIC_PREVIOUS")
    author, other_author, *_ = laptops = add_members(lab, "author", "other-author", "third", "fourth")
    (cache,) = add_members(lab, "cache", channels=(), device_class="phone")
    start_members(lab, *laptops)
    post_text(author, CHANNEL, "old")
    set_retention(lab, laptops, 1)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*laptops)
    advance_clocks(lab, 2)
    start_members(lab, *laptops)
    wait_for_floor(laptops, 1)
    stop_members(*laptops)
    lab.launcher = new_launcher
    start_members(lab, *laptops, cache)
    wait_until_current(author, CHANNEL)
    follow_channel(cache, CHANNEL, max_bytes=MAX_BYTES)
    wait_until_current(cache, CHANNEL)

    for batch_index in range(BATCH_COUNT):
        post_lines(other_author, CHANNEL, [f"load {os.urandom(500).hex()}" for _ in range(BATCH_SIZE)])
        expected_count = (batch_index + 1) * BATCH_SIZE
        wait_for_condition(lambda: get_progress(cache, CHANNEL)["messageCount"] >= expected_count, "the cache lacks a batch")
        time.sleep(0.5)
    reply = json.loads(cache.call_api("POST", f"{get_channel_path(CHANNEL)}/evict").body)
    require_precondition(reply["evicted"], f"evict has returned {reply}")
    follow_channel(cache, CHANNEL, max_bytes=MAX_BYTES)
    wait_until_current(cache, CHANNEL)
    print("filter sizes:", [path.stat().st_size for path in cache.store_directory.rglob("*.filter")])

    post_texts(author, NEW_TEXTS)
    poll_until(lambda: set(NEW_TEXTS) <= set(read_texts_across_gaps(cache, CHANNEL)), 30, 2)
    texts = read_texts_across_gaps(cache, CHANNEL)
    delivered_count = len(set(NEW_TEXTS) & set(texts))
    summary = f"the cache's default stream has {delivered_count} of {len(NEW_TEXTS)} new saved posts and {texts.count(GAP_MARKER)} gaps"
    require_promise(delivered_count == len(NEW_TEXTS), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

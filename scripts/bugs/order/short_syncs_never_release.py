#!/usr/bin/env python3
"""A phone loses an unsaved post with its store, and then uses only short syncs; readers' device streams hold all its later saved posts.

Kind: hang
Trigger: ordinary fault
Promise: O6 ("An author releases a lost unsaved post a minute after its feed seems complete") and G11
Got: After 30 complete syncs in 150 s, the reader holds all 31 later posts. With --restarts, 6 processes that are each online for 25 s release nothing either.
Cause: DependencyAuditor.auditChannel needs 60 ticks with a complete feed. Ticks run only online, a sync of under 0.5 s has none, and
    completeTickCounts is not stored. ShortSync.pollResult ignores Releases.isOwnReleasePending, so each sync is complete.
Fix: Store the ticks, and count a due release in the sync's unsavedCount, as `retire` does.
"""

import json
import os
import sys
import time

from audit_client import follow_channel, get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    CHAT, JOBS, add_laptops, poll_for_texts, read_stream_texts, require_promise, require_setup, run_script, start_current, wait_for_texts,
)

HAS_RESTARTS = "--restarts" in sys.argv
SESSION_COUNT, SESSION_INTERVAL_S = (6, 25) if HAS_RESTARTS else (30, 5)


def run_short_syncs_never_release(lab: Lab) -> str:
    """--control stays online. --restarts stays online for each whole session, and starts a new process for the next."""
    reader, *_ = laptops = add_laptops(lab, 3, (CHAT,))
    author = lab.add_private_node("author", channels=(CHAT,))
    start_current(lab.nodes)
    post_text(author, CHAT, "first")
    # The author is killed before its uplink has carried the large post in jobs to a recruited holder.
    author.host.run_script("tc qdisc replace dev wlan0 root tbf rate 100kbit burst 8k latency 100ms")
    follow_channel(author, JOBS)
    post_text(author, JOBS, "lost " + os.urandom(32_000).hex(), wait="stored")
    post_text(author, CHAT, "chat")
    author.kill_process()
    author.erase_store()
    author.host.run_script("tc qdisc delete dev wlan0 root")
    for node in laptops:
        follow_channel(node, JOBS)
    time.sleep(2)
    require_setup("lost" not in read_stream_texts(reader, JOBS), "the post in jobs has reached a member")

    author.start_process(offline=True)
    texts = [f"post{index}" for index in range(SESSION_COUNT)]
    for index, text in enumerate(texts):
        post_text(author, (CHAT, JOBS)[index % 2], text, wait="stored")
        reply = json.loads(author.call_api("POST", "/v1/sync").body)
        require_setup(reply["caughtUp"] and reply["unsavedCount"] == 0, f"the sync returned {reply}")
        if not IS_CONTROL and not HAS_RESTARTS:
            author.set_online(False)
        time.sleep(SESSION_INTERVAL_S)
        if HAS_RESTARTS and not IS_CONTROL:
            author.stop_process()
            author.start_process(offline=True)
    wait_for_texts(reader, texts[::2], CHAT)
    is_delivered = poll_for_texts(reader, ["chat", *texts], 5)
    held_count = sum(get_progress(reader, channel)["heldCount"] for channel in (CHAT, JOBS))
    summary = f"after {SESSION_COUNT} complete syncs in {SESSION_COUNT * SESSION_INTERVAL_S} s, the reader's device stream holds {held_count} saved posts"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_short_syncs_never_release))

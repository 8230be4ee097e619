#!/usr/bin/env python3
"""An author signs the release of a lost post while only one member is online, and restarts; its next sync is complete, and a reader's stream stays held.

Kind: wrong answer
Trigger: ordinary fault
Promise: G11: a sync with an unsavedCount of 0 leaves nothing to save; O6, S3.
Got: A sync counts the release as unsaved. After a restart, with the same single member online, the count is 0. The author closes and that
  member leaves; the reader's device stream then holds a saved post among three online holders of it.
Cause: StatementSaver starts a round for an own release, but stores nothing for that. loadRecord compares computeOwnHash, which covers only
  private statements, so the next process takes the release for saved and never sends it to three holders.
Fix: Include the own releases in computeOwnHash, or store the mark of saveAppliedStatement.
"""

import json
import os
import sys
import time

from audit_client import follow_channel, get_progress, post_text
from netlab import IS_CONTROL, Lab, start_connected
from order_support import CHAT, JOBS, add_laptops, poll_for_texts, read_stream_texts, require_promise, require_setup, run_script, start_current

RELEASE_TIMEOUT_S = 100


def run_scenario(lab: Lab) -> str:
    """--control omits the author's restart."""
    contact = lab.add_contact("gateway", channels=(CHAT,))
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
    follow_channel(reader, JOBS)
    time.sleep(2)
    require_setup("lost" not in read_stream_texts(reader, JOBS), "the post in jobs has reached a member")

    def run_sync(timeout_ms: int) -> dict:
        return json.loads(author.call_api("POST", f"/v1/sync?timeout_ms={timeout_ms}").body)

    author.start_process()
    run_sync(10_000)
    for node in laptops:
        node.stop_process()
    require_setup(run_sync(3_000)["unsavedCount"] == 0, "the author has unsaved writes before its release")
    deadline = time.monotonic() + RELEASE_TIMEOUT_S
    while run_sync(5_000)["unsavedCount"] == 0:
        require_setup(time.monotonic() < deadline, "the author has signed no release")
    if not IS_CONTROL:
        author.stop_process()
        author.start_process(offline=True)
    reply = run_sync(10_000)
    if reply["unsavedCount"] > 0 or not reply["caughtUp"]:
        return f"with one other member online, the sync returned {reply}"
    for node in (author, contact):
        node.stop_process()
    start_connected(laptops)
    is_delivered = poll_for_texts(reader, ["first", "chat"], 20)
    summary = f"with one other member online, the sync returned {reply}; the reader's device stream holds {get_progress(reader, CHAT)['heldCount']} saved posts"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

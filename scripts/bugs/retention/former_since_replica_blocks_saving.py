#!/usr/bin/env python3
"""Four devices are online, and one has followed the channel with `since` and unfollowed it; posts of an author with older history are never saved.

Kind: hang
Trigger: plain use
Promise: S2, S9
Got: the post is `stored` after 65 s.
Cause: ProvisionalFloors.isRequired is false for a replica's excluded floor that has a successor, so the recruited device never fetches
  the author's older messages, and ReplicaAcknowledger.sendAcknowledgement refuses that author for ever.
Fix: let a replica store the excluded history without offsets, or assign them only when a later follow lowers `since`.
"""

import sys
import time

from audit_client import follow_channel
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    add_members, create_texts, get_post_status, poll_until, post_texts, require_promise, run_script, start_members, stop_members,
    take_since_ms, unfollow_channel, wait_for_texts,
)

OLD_TEXTS = create_texts("old")
SAVE_TIMEOUT_S = 65


def run_scenario(lab: Lab) -> str:
    author, *holders = add_members(lab, "author", "second", "third", "fourth")
    (former_follower,) = add_members(lab, "former", channels=())
    start_members(lab, author, *holders)
    post_texts(author, OLD_TEXTS)
    since_ms = take_since_ms()
    post_texts(author, ["recent"])
    start_members(lab, former_follower)
    follow_channel(former_follower, CHANNEL, since=0 if IS_CONTROL else since_ms)
    wait_for_texts([former_follower], [*OLD_TEXTS, "recent"] if IS_CONTROL else ["recent"])
    unfollow_channel(former_follower)
    stop_members(holders[-1])
    time.sleep(3)
    (message_id,) = post_texts(author, ["new"], wait="stored")
    start_time = time.monotonic()
    is_saved = poll_until(lambda: get_post_status(author, message_id)["state"] == "saved", SAVE_TIMEOUT_S)
    require_promise(is_saved, f"the post is not saved after {SAVE_TIMEOUT_S} s, with three other members online and none following with since")
    return f"saved after {time.monotonic() - start_time:.1f} s"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

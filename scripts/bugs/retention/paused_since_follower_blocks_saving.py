#!/usr/bin/env python3
"""Four devices are online, and one has paused a channel that it follows with `since`; a post is never saved.

Kind: hang
Trigger: plain use
Promise: S2, S9, C15, O26
Got: the post is `stored` after 65 s, and the paused follower has missingCount=5. With either option alone it is saved.
Cause: After its refusals, the follower polls the excluded floor and gets offers of the hidden history. A paused channel fetches
  only positions that a peer has asked it to hold, and the floor is not one of those.
"""

import sys
import time

from audit_client import follow_channel
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    DELIVERY_TIMEOUT_S, add_members, create_texts, describe_progress, get_post_status, poll_until, post_texts, require_promise,
    run_script, start_members, stop_members, take_since_ms, wait_for_texts,
)


def run_scenario(lab: Lab) -> str:
    """--control omits the pause."""
    author, *_, retired = members = add_members(lab, "author", "second", "third", "retired")
    (phone,) = add_members(lab, "phone", channels=(), device_class="phone")
    start_members(lab, *members)
    post_texts(author, create_texts("old"))
    since_ms = take_since_ms()
    post_texts(author, ["recent"])
    stop_members(retired)
    start_members(lab, phone)
    follow_channel(phone, CHANNEL, since=since_ms)
    wait_for_texts([phone], ["recent"])
    if not IS_CONTROL:
        follow_channel(phone, CHANNEL, priority="paused")
    start_time = time.monotonic()
    (message_id,) = post_texts(author, ["last"], wait="stored")
    is_saved = poll_until(lambda: get_post_status(author, message_id)["state"] == "saved", DELIVERY_TIMEOUT_S)
    summary = f"the post is {get_post_status(author, message_id)['state']} after {time.monotonic() - start_time:.0f} s"
    require_promise(is_saved, f"{summary}, with 4 devices online; the phone has {describe_progress(phone)}")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

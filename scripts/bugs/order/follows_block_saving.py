#!/usr/bin/env python3
"""An application follows a further channel twice a second; while it does, no post in an established channel is sent or
saved, although three holders are linked and that channel is current.

Kind: hang
Trigger: plain use
Promise: S2, S4
Got: The post is `stored` after 61 s. Release c5910364 saves it within 0.5 s.
Cause: Publisher.isRecoveringOtherFeed delays every post while any followed channel has not ended its first comparison,
also a channel that was followed after the post was accepted. The timeouts of ForkGuard apply to each channel, so
overlapping comparisons delay a post without a bound.
Fix: A draft waits only for the channels that were followed when it was accepted.
"""

import sys
import time

from audit_client import follow_channel, post_text
from netlab import IS_CONTROL, Lab
from order_support import CHAT, add_laptops, get_post_state, require_promise, run_script, start_current

FOLLOW_INTERVAL_S = 0.5
SAVE_TIMEOUT_S = 60


def run_follows_block_saving(lab: Lab) -> str:
    author, peer, *_ = laptops = add_laptops(lab, 4, (CHAT,))
    start_current(laptops)
    post_text(author, CHAT, "first")
    message_id = ""
    start_time = time.monotonic()
    for index in range(round(SAVE_TIMEOUT_S / FOLLOW_INTERVAL_S)):
        for node in (peer,) if IS_CONTROL else (peer, author):
            follow_channel(node, f"job{index}")
        if index == 4:
            message_id = post_text(author, CHAT, "second", wait="stored")
            start_time = time.monotonic()
        time.sleep(FOLLOW_INTERVAL_S)
        if message_id and get_post_state(author, CHAT, message_id) == "saved":
            break
    wait_s = time.monotonic() - start_time
    state = get_post_state(author, CHAT, message_id)
    require_promise(state == "saved", f"the post is {state} after {wait_s:.0f} s")
    return f"the post is saved after {wait_s:.1f} s"


if __name__ == "__main__":
    sys.exit(run_script(run_follows_block_saving))

#!/usr/bin/env python3
"""After an upgrade, a reader follows a channel whose saved post an older header names, and reports `caughtUp` without that post.

Kind: wrong answer
Trigger: ordinary fault
Promise: C8, O26
Got: syncState=current in jobs with 0 of 1 saved messages, while chat has heldCount=2 for that message. In the control run the current
    build writes the same posts, and the reader stays behind.
Cause: DependencyReporter.scanHeads reads only the last header of each feed, and relies on its mask of saved inherited dependencies.
    Headers of BALTIC_RELEASED have no mask, and the earlier header that names the post directly is not read.
Fix: Without a mask, read back to the header that names the dependency directly; or report what the device stream waits for.
"""

import os
import sys
import time
from pathlib import Path

from audit_client import follow_channel, get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_phone, read_stream_texts, require_not_caught_up, run_script, start_current, stop_nodes,
    wait_for_texts,
)


def run_released_header_caught_up(lab: Lab) -> str:
    new_launcher = lab.launcher
    if not IS_CONTROL:
        lab.launcher = Path(os.environ["BALTIC_RELEASED"]).absolute()
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    reader, _ = phones = [add_phone(lab, name, (CHAT,)) for name in ("reader", "neighbor")]
    start_current([*laptops, *phones])
    post_text(author, JOBS, "job")
    post_text(author, CHAT, "first")
    post_text(author, CHAT, "second")
    for phone in phones:
        wait_for_texts(phone, ["second"], CHAT)
    stop_nodes([*laptops, *phones])

    lab.launcher = new_launcher
    start_current(phones)
    follow_channel(reader, JOBS)
    time.sleep(20)  # Exceeds both delays after which a dependency becomes evidence.
    read_stream_texts(reader)
    held_count = get_progress(reader, CHAT)["heldCount"]
    return require_not_caught_up(reader, JOBS, 1, 10, f"chat has heldCount={held_count}, for that message")


if __name__ == "__main__":
    sys.exit(run_script(run_released_header_caught_up))

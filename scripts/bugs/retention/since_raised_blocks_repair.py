#!/usr/bin/env python3
"""A raised `since` skips part of an author's messages, and then one bit flips in an earlier one; the device never repairs it.

Kind: hang
Trigger: ordinary fault
Promise: C17
Got: The stream ends before the damaged message, although complete peers are online.
Cause: The messages below the floor are on a branch to which no peer's head leads, so no comparison offers them.
Fix: Require the history below an excluded floor that follows a lost message.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "storage"))

from audit_client import follow_channel, get_channel_path, get_progress, read_history, read_texts
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    DELIVERY_TIMEOUT_S, add_members, create_texts, poll_until, post_texts, require_promise, run_script,
    start_members, start_offline, stop_members, take_since_ms, wait_for_texts,
)
from storage_support import damage_content, find_segment

HELD_TEXTS = create_texts("held-message")


def run_scenario(lab: Lab) -> str:
    """--control omits the damage."""
    author, *_, reader = members = add_members(lab, "author", "second", "third", "fourth", "reader")
    start_members(lab, *members)
    post_texts(author, HELD_TEXTS)
    wait_for_texts([reader], HELD_TEXTS)
    stop_members(reader)
    post_texts(author, create_texts("skipped"))
    since_ms = take_since_ms()
    post_texts(author, ["recent"])
    start_offline(reader)
    follow_channel(reader, CHANNEL, since=since_ms)
    reader.set_online(True)
    expected_texts = [*HELD_TEXTS, "recent"]
    wait_for_texts([reader], expected_texts)
    stop_members(reader)
    if not IS_CONTROL:
        damage_content(find_segment(reader, HELD_TEXTS[2].encode()), HELD_TEXTS[2].encode())
    start_members(lab, reader)
    reader.send_request("GET", f"{get_channel_path(CHANNEL)}/history")  # The read detects the damage.
    is_repaired = poll_until(lambda: len(read_history(reader, CHANNEL)) == len(expected_texts), DELIVERY_TIMEOUT_S)
    require_promise(is_repaired, f"the message is not repaired; syncState={get_progress(reader, CHANNEL)['syncState']}")
    texts = read_texts(reader, CHANNEL)
    require_promise(texts == expected_texts, f"the stream is {texts}")
    return f"the stream is {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

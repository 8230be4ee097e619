#!/usr/bin/env python3
"""A device repairs a message below an excluded floor, and later raises `since` again; its stream gets the excluded backlog.

Kind: wrong answer
Trigger: ordinary fault
Promise: C16, O26 (docs/retention.md: "A raised value also skips the backlog of authors that the device knows")
Got: The stream has all five messages that the second `since` excludes.
Cause: ProvisionalFloors.recordDamage never removes an author from damagedAuthors, so getSinceMillis(author) stays 0 after the
  repair, until a restart. No floor is added for that author, and so nothing hides its backlog.
Fix: Remove the author once its damaged spans are repaired.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "storage"))

from audit_client import follow_channel, read_history, read_texts, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode
from retention_support import (
    add_members, create_texts, post_texts, require_promise, run_script, start_members, stop_members, take_since_ms, wait_for_texts,
)
from storage_support import damage_content, find_segment

HELD_TEXTS = create_texts("held-message")


def skip_backlog(author: LabNode, reader: LabNode, recent_text: str) -> None:
    """Raises the `since` of reader above a backlog that it has missed, and waits until it has recent_text."""
    reader.set_online(False)
    post_texts(author, create_texts("excluded"))
    since_ms = take_since_ms()
    post_texts(author, [recent_text])
    follow_channel(reader, CHANNEL, since=since_ms)
    reader.set_online(True)
    wait_for_condition(lambda: recent_text in read_texts(reader, CHANNEL), f"the reader lacks {recent_text}")


def run_scenario(lab: Lab) -> str:
    """--control omits the damage."""
    author, *_, reader = members = add_members(lab, "author", "second", "third", "fourth", "reader")
    start_members(lab, *members)
    post_texts(author, HELD_TEXTS)
    wait_for_texts([reader], HELD_TEXTS)
    skip_backlog(author, reader, "first")
    stop_members(reader)
    if not IS_CONTROL:
        damage_content(find_segment(reader, HELD_TEXTS[2].encode()), HELD_TEXTS[2].encode())
    start_members(lab, reader)
    wait_for_condition(lambda: len(read_history(reader, CHANNEL)) == len(HELD_TEXTS) + 1, "the message is not repaired")
    skip_backlog(author, reader, "second")
    texts = read_texts(reader, CHANNEL)
    require_promise(texts == [*HELD_TEXTS, "first", "second"], f"the stream is {texts}")
    return f"the stream is {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

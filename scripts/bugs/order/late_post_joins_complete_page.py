#!/usr/bin/env python3
"""An author posts while it is offline; a `complete` page has all that was in reach, and the late post then reaches the stream and one position in every device's page.

Kind: wrong answer
Trigger: plain use
Promise: O10: a complete page lacks nothing that was in reach, and all devices have one order. docs/library.md: an app merges later stream messages into its pages.
Got: The documents claimed that no message arrives between those of a complete page. The page [third, second, first] became [third, second, late, first].
Cause: A post keeps the time at which it was posted, and a reader sees the same whether or not an unreachable member has posted.
Fix: The documents state the contract that this script checks.
"""

from __future__ import annotations

import json
import sys
import time

from audit_client import decode_message, get_channel_path, post_text, read_texts, wait_for_count, wait_until_current
from netlab import IS_CONTROL, Lab, LabNode
from order_support import CHAT, add_laptops, add_phone, require_promise, require_setup, run_script, start_current


def read_complete_page(node: LabNode) -> list[str]:
    wait_until_current(node, CHAT)
    page = json.loads(node.call_api("GET", f"{get_channel_path(CHAT)}/history").body)
    require_setup(page["complete"], f"the page of {node.name} is not complete")
    return [decode_message(message)["text"] for message in page["messages"]]


def run_late_post_joins_complete_page(lab: Lab) -> str:
    """--control posts `late` after the page has been read."""
    reader, writer, _, _ = add_laptops(lab, 4, (CHAT,))
    author = add_phone(lab, "author", (CHAT,))
    start_current(lab.nodes)
    post_text(writer, CHAT, "first")
    wait_for_count(author, CHAT, 1)
    author.set_online(False)
    if not IS_CONTROL:
        post_text(author, CHAT, "late", wait="stored")
    for text in ("second", "third"):
        time.sleep(2)
        post_text(writer, CHAT, text)
    wait_for_count(reader, CHAT, 3)
    page = read_complete_page(reader)
    if IS_CONTROL:
        post_text(author, CHAT, "late", wait="stored")
    author.set_online(True)
    wait_for_count(reader, CHAT, 4)
    wait_for_count(writer, CHAT, 4)
    require_promise(page == ["third", "second", "first"], f"the complete page was {page}")
    texts = read_texts(reader, CHAT)
    require_promise(texts == ["first", "second", "third", "late"], f"the stream has {texts}")
    expected_page = ["late", *page] if IS_CONTROL else ["third", "second", "late", "first"]
    for node in (reader, writer, author):
        later_page = read_complete_page(node)
        require_promise(later_page == expected_page, f"{node.name} has the page {later_page}, expected {expected_page}")
    return f"the complete page was {page}, and is now {expected_page} on three devices"


if __name__ == "__main__":
    sys.exit(run_script(run_late_post_joins_complete_page))

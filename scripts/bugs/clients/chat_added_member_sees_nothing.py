#!/usr/bin/env python3
"""A follower of a private channel is added while it is away; the Chat example then prints none of the channel's earlier messages.

Kind: wrong answer
Trigger: plain use
Promise: A31
Got: Chat prints a new message, but 0 of the 5 earlier ones. If the device got its key before Chat started (the control), it prints all 5.
Cause: Chat.openConversation reads the first page before the key arrives, and subscribes behind the messages that it could not read.
Fix: Read the first page again when the channel becomes readable.
"""

from __future__ import annotations

import json
import sys

from chat_new_device_prints_all import start_chat
from clients_support import (
    CHANNEL, IS_CONTROL, get_channel_path, get_progress, poll_condition, post_lines, read_payloads, require_promise, run_case,
    wait_for_condition,
)
from cluster import Cluster

MESSAGE_COUNT = 5


def run_scenario(cluster: Cluster) -> str:
    author, *_, phone = cluster.start_nodes([[CHANNEL]] * 5)
    channel = json.loads(author.call_api("PUT", "/v1/private-channels/hr").body)["channel"]
    for node in (author, phone):
        node.call_api("PUT", get_channel_path(channel))
    wait_for_condition(lambda: get_progress(author, channel)["caughtUp"], "the author is not caught up")
    for index in range(MESSAGE_COUNT):
        author.call_api("POST", f"{get_channel_path(channel)}/messages?timeout_ms=30000", f"earlier-{index}".encode())
    wait_for_condition(lambda: get_progress(phone, channel)["messageCount"] == MESSAGE_COUNT, "the phone lacks the ciphertexts")
    if not IS_CONTROL:
        phone.stop_process()
    author.call_api("PUT", f"{get_channel_path(channel)}/members/{phone.id}")
    if IS_CONTROL:
        wait_for_condition(lambda: len(read_payloads(phone, channel)) == MESSAGE_COUNT, "the phone has no key")
        phone.stop_process()

    output_path = start_chat(cluster, phone, author, channel)
    post_lines(author, ["later"], channel)
    wait_for_condition(lambda: ": later" in output_path.read_text(), "Chat lacks the new message")
    poll_condition(lambda: output_path.read_text().count(": earlier-") == MESSAGE_COUNT, 15)
    printed_count = output_path.read_text().count(": earlier-")
    summary = f"Chat has printed the new message, and {printed_count} of {MESSAGE_COUNT} earlier ones"
    require_promise(printed_count == MESSAGE_COUNT, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

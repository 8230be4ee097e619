#!/usr/bin/env python3
"""A removed member of a private channel is added again while it is away; the Chat example then omits the messages in between, also for /older.

Kind: wrong answer
Trigger: plain use
Promise: A31, B16
Got: Chat prints the message before the removal and a new one, but none of the 5 between them, which the device can read.
    If the device got its key before Chat started (the control), it prints all 5.
Cause: Chat.openConversation reads the first page again only if it was empty, and subscribes behind the messages that it could not read.
Fix: Read the first page again whenever the channel becomes readable or a key arrives.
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
    member_path = f"{get_channel_path(channel)}/members/{phone.id}"
    for node in (author, phone):
        node.call_api("PUT", get_channel_path(channel))
    author.call_api("PUT", member_path)
    post_lines(author, ["first"], channel)
    wait_for_condition(lambda: read_payloads(phone, channel) == [b"first"], "the phone lacks the first message")
    author.call_api("DELETE", member_path)
    post_lines(author, [f"between-{index}" for index in range(MESSAGE_COUNT)], channel)
    wait_for_condition(lambda: get_progress(phone, channel)["messageCount"] == MESSAGE_COUNT + 1, "the phone lacks the ciphertexts")
    if not IS_CONTROL:
        phone.stop_process()
    author.call_api("PUT", member_path)
    if IS_CONTROL:
        wait_for_condition(lambda: len(read_payloads(phone, channel)) == MESSAGE_COUNT + 1, "the phone has no key")
        phone.stop_process()

    output_path = start_chat(cluster, phone, author, channel)
    post_lines(author, ["later"], channel)
    wait_for_condition(lambda: ": later" in output_path.read_text(), "Chat lacks the new message")
    chat_input = cluster._processes[-1].stdin
    chat_input.write(b"/older\n")
    chat_input.flush()
    poll_condition(lambda: output_path.read_text().count(": between-") == MESSAGE_COUNT, 15)
    printed_count = output_path.read_text().count(": between-")
    summary = f"Chat has printed the new message, and {printed_count} of the {MESSAGE_COUNT} before it"
    require_promise(printed_count == MESSAGE_COUNT, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

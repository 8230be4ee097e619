#!/usr/bin/env python3
"""A user starts the Chat example on a new device, and it prints the channel's whole history instead of the newest 50 messages.

Kind: promise
Trigger: plain use
Promise: A31
Got: Chat prints all 200 earlier messages. On a device that has already fetched them (the control), it prints 50.
Cause: Chat.openConversation reads its page and its offset before the catch-up, so the whole history counts as new.
Fix: Print the first page once the channel is caught up, or print only the stream's messages that follow the newest page.
"""

from __future__ import annotations

import subprocess
import sys
from pathlib import Path

from chat_stops_at_pruned_gap import CHAT_SOURCE
from clients_support import (
    CHANNEL, IS_CONTROL, find_jdk_tool, get_library_directory, get_progress, poll_condition, post_lines, require_promise, run_case,
    wait_for_condition,
)
from cluster import Cluster, Node

MESSAGE_COUNT = 200
PAGE_SIZE = 50


def start_chat(cluster: Cluster, device: Node, contact: Node, channel: str) -> Path:
    """Runs Chat on the data directory of device, and returns the file that has its output."""
    class_directory = cluster.directory / "classes"
    class_path = f"{class_directory}:{get_library_directory() / 'baltic.jar'}"
    subprocess.run([find_jdk_tool("javac"), "-proc:none", "-cp", class_path, "-d", class_directory, CHAT_SOURCE], check=True)
    output_path = cluster.log_directory / "chat.log"
    command = [find_jdk_tool("java"), "-Xmx256m", f"-Djava.library.path={get_library_directory() / 'native'}", "-cp", class_path]
    command += ["io.balticrelay.examples.Chat", str(device.data_directory), contact.udp_address, channel]
    with output_path.open("wb") as output_file:
        cluster._processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output_file, stderr=output_file))
    wait_for_condition(lambda: f"in channel {channel}" in output_path.read_text(), "Chat has not started")
    return output_path


def run_scenario(cluster: Cluster) -> str:
    author, *_, phone = cluster.start_nodes([[CHANNEL]] * 5)
    if not IS_CONTROL:
        phone.stop_process()
    post_lines(author, [f"earlier-{index}" for index in range(MESSAGE_COUNT)])
    if IS_CONTROL:
        wait_for_condition(lambda: get_progress(phone)["messageCount"] == MESSAGE_COUNT, "the phone lacks the messages")
        phone.stop_process()

    output_path = start_chat(cluster, phone, author, CHANNEL)
    wait_for_condition(lambda: f": earlier-{MESSAGE_COUNT - 1}" in output_path.read_text(), "Chat lacks the newest message")
    poll_condition(lambda: output_path.read_text().count(": earlier-") > PAGE_SIZE, 3)
    printed_count = output_path.read_text().count(": earlier-")
    summary = f"Chat has printed {printed_count} of {MESSAGE_COUNT} earlier messages, expected {PAGE_SIZE}"
    require_promise(printed_count == PAGE_SIZE, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A user starts the Chat example on a device whose index checkpoint is damaged; Chat prints the newest 50 messages, and then all older ones as if they were new.

Kind: wrong answer
Trigger: one ordinary fault: a damaged checkpoint, of a channel with 400,000 messages, which the start rebuilds (S11). With 100,000 the rebuild can end first.
  --control leaves the checkpoint intact.
Promise: L13, B3: Chat "prints a channel's newest 50 messages and the new ones", in each author's order.
Got: The newest 50 messages, and then the whole history from its first message. The control prints only the 50.
Cause: Chat.openConversation subscribes after ChannelProgress.messageCount, which is 0 while a start rebuilds the index (StatusReader.readProgress). Neither
  followChannel nor getStatus waits for the rebuild, whereas readHistory does. ChannelProgress has no field that tells this 0 from an empty channel.
Fix: In Chat, wait for the log before getStatus, such as by getHistoryFloor; or complete followChannel only once the log is open.
"""

from __future__ import annotations

import re
import subprocess
import sys
import time

from chat_stops_at_pruned_gap import CHAT_SOURCE
from clients_support import CHANNEL, IS_CONTROL, find_jdk_tool, get_library_directory, get_progress, post_lines, require_promise, run_case, wait_for_condition
from cluster import Cluster, require_condition

MESSAGE_COUNT = 400_000
BATCH_SIZE = 1000
PAGE_SIZE = 50


def run_scenario(cluster: Cluster) -> str:
    class_directory = cluster.directory / "classes"
    class_path = f"{class_directory}:{get_library_directory() / 'baltic.jar'}"
    subprocess.run([find_jdk_tool("javac"), "-proc:none", "-cp", class_path, "-d", class_directory, CHAT_SOURCE], check=True)
    author, *_, phone = cluster.start_nodes([[CHANNEL]] * 4)
    for start in range(0, MESSAGE_COUNT, BATCH_SIZE):
        post_lines(author, [f"line-{index}" for index in range(start, start + BATCH_SIZE)])
    wait_for_condition(lambda: get_progress(phone)["messageCount"] == MESSAGE_COUNT, "the phone lacks the messages")
    phone.stop_process()
    checkpoint_paths = list(phone.store_directory.glob("channel-*/checkpoint"))
    require_condition(checkpoint_paths, f"no checkpoint among {[path.name for path in phone.store_directory.glob('channel-*/*')]}")
    for path in () if IS_CONTROL else checkpoint_paths:
        path.write_bytes(bytes(path.stat().st_size))

    output_path = cluster.log_directory / "chat.log"
    command = [find_jdk_tool("java"), "-Xmx256m", f"-Djava.library.path={get_library_directory() / 'native'}", "-cp", class_path]
    command += ["io.balticrelay.examples.Chat", str(phone.data_directory), author.udp_address, CHANNEL]
    with output_path.open("wb") as output_file:
        cluster._processes.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output_file, stderr=output_file))
    wait_for_condition(lambda: ": line-" in output_path.read_text(), "Chat has printed no message")
    time.sleep(5)
    indexes = [int(index) for index in re.findall(r": line-(\d+)", output_path.read_text())]
    summary = f"Chat has printed {len(indexes)} messages; from its 49th on, they are {indexes[PAGE_SIZE - 2 : PAGE_SIZE + 2]}"
    require_promise(indexes == list(range(MESSAGE_COUNT - PAGE_SIZE, MESSAGE_COUNT)), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

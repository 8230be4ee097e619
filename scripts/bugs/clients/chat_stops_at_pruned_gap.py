#!/usr/bin/env python3
"""A user of the Chat example returns after retention has removed messages that the device missed; Chat prints no later message, and keeps accepting posts.

Kind: hang
Trigger: plain use
Promise: A31
Got: Chat writes "reading has ended: retention has removed messages ..." to standard error and keeps running. It prints 0 of the 5 later messages that its node has. Without retention it prints all 5.
Cause: Chat.printNewMessages ends at every failure. docs/library.md says to continue at getResumeCursor() after PRUNED, and to retry after DAMAGED.
Fix: On PRUNED, print a notice and subscribe again at the resume cursor. Exit on a failure that Chat cannot handle.
"""

from __future__ import annotations

import os
import subprocess
import sys
import time
from pathlib import Path

from clients_support import (
    CHANNEL,
    IS_CONTROL,
    find_jdk_tool,
    get_library_directory,
    get_progress,
    poll_condition,
    post_lines,
    require_promise,
    run_case,
    run_cli,
    wait_for_condition,
)
from clock_support import CLOCK_SOURCE
from cluster import Cluster, require_condition, start_processes
from plain_read_ends_at_pruned_gap import PRUNER_DELAY_S

CHAT_SOURCE = Path(__file__).resolve().parents[3] / "examples/src/main/java/io/balticrelay/examples/Chat.java"
MESSAGE_COUNT = 5
TIMEOUT_S = 60


def run_scenario(cluster: Cluster) -> str:
    library_path = cluster.directory / "advance_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path], input=CLOCK_SOURCE.encode(), check=True)
    class_directory = cluster.directory / "classes"
    class_path = f"{class_directory}:{get_library_directory() / 'baltic.jar'}"
    subprocess.run([find_jdk_tool("javac"), "-proc:none", "-cp", class_path, "-d", class_directory, CHAT_SOURCE], check=True)
    *holders, phone = cluster.start_nodes([[CHANNEL]] * 5)
    author = holders[0]
    post_lines(author, [f"read-{index}" for index in range(MESSAGE_COUNT)])
    wait_for_condition(lambda: get_progress(phone)["messageCount"] == MESSAGE_COUNT, "the phone lacks the first messages")
    phone.stop_process()
    post_lines(author, [f"missed-{index}" for index in range(MESSAGE_COUNT)])
    options = ["--deployment", str(cluster._authority_directory), "--days", "0" if IS_CONTROL else "1"]
    result = run_cli(author, "channel", "set-retention", CHANNEL, *options)
    require_condition(result.returncode == 0, f"set-retention failed: {result.stderr!r}")
    time.sleep(PRUNER_DELAY_S)
    for node in holders:
        node.stop_process()
    os.environ["LD_PRELOAD"] = str(library_path)  # Three days pass for all later processes.
    start_processes(holders)
    if not IS_CONTROL:
        wait_for_condition(
            lambda: all(get_progress(node)["floorOffset"] == 2 * MESSAGE_COUNT for node in holders), "the holders have not pruned"
        )
    post_lines(author, [f"later-{index}" for index in range(MESSAGE_COUNT)])

    output_path = cluster.log_directory / "chat.log"
    command = [find_jdk_tool("java"), "-Xmx256m", f"-Djava.library.path={get_library_directory() / 'native'}", "-cp", class_path]
    command += ["io.balticrelay.examples.Chat", str(phone.data_directory), author.udp_address, CHANNEL]
    with output_path.open("wb") as output_file:
        chat = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output_file, stderr=output_file)
    cluster._processes.append(chat)
    poll_condition(lambda: output_path.read_text().count(": later-") == MESSAGE_COUNT, TIMEOUT_S)
    output = output_path.read_text()
    require_condition(chat.poll() is None and ": read-0" in output, f"Chat has not started: {output[-500:]}")
    summary = f"Chat has printed {output.count(': later-')} of {MESSAGE_COUNT} new messages; its last line is '{output.splitlines()[-1]}'"
    require_promise(output.count(": later-") == MESSAGE_COUNT, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A follower keeps about 1.5 KB of heap for each named author in each channel, until garbage collection stalls it.

Kind: crash
Promise: the heap does not grow with history or channels; a device follows 512 channels with the default heap of 512 MiB.
Trigger: 100,000 devices with display names have each posted 100 bytes once in four of 500 channels (40 MB of payload). A new
laptop with default options follows the 500 channels. Only the holder has a larger heap.
Control: the same messages, from devices without display names.
Cause: each name was a statement in each channel, which StatementSet kept decoded and StateMap as bytes.

The holder's store has the names as such statements, and the node migrates them. Needs a JDK.
Exit code: 0 if the promise held, 1 if it is broken, 2 if the setup failed.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from cluster import CheckError
from netlab import Lab, LabNode
from order_support import add_member, require_promise, run_script

CHANNEL_COUNT, AUTHOR_COUNT, DEVICE_COUNT = 500, 800, 100_000
TIMEOUT_S = 240
IS_CONTROL = "--control" in sys.argv


def seed_store(lab: Lab, node: LabNode) -> None:
    launcher = lab.launcher.resolve()
    library = next(path for path in (launcher.parent.parent / "lib", launcher.parent / "baltic-cli/target/baltic/lib") if path.exists())
    command = [
        "java", "-Xmx4g", "-XX:+UseParallelGC", f"-Djava.library.path={library / 'native'}", "-cp", library / "baltic.jar",
        Path(__file__).with_name("SeedAuthors.java"), lab.directory / "authority", node.data_directory,
        CHANNEL_COUNT, DEVICE_COUNT, AUTHOR_COUNT, "" if IS_CONTROL else "name 1",
    ]
    subprocess.run(list(map(str, command)), check=True)


def count_current_messages(node: LabNode) -> int:
    return sum(channel["messageCount"] for channel in node.get_status()["channels"].values() if channel["caughtUp"])


def has_all_names(node: LabNode, channel: str) -> bool:
    page = json.loads(node.call_api("GET", f"/v1/channels/{channel}/history?limit={AUTHOR_COUNT}").body)
    return IS_CONTROL or sum(bool(message.get("authorName")) for message in page["messages"]) == AUTHOR_COUNT


def run_named_authors(lab: Lab) -> str:
    channels = [f"c{index}" for index in range(CHANNEL_COUNT)]
    holder = add_member(lab, "holder", channels)
    follower = lab.add_private_node("follower", device_class="laptop", channels=channels)
    seed_store(lab, holder)
    os.environ["BALTIC_JAVA_OPTS"] = "-Xmx2g"
    holder.start_process()
    del os.environ["BALTIC_JAVA_OPTS"]
    follower.start_process()
    process = follower.get_process()
    start_time_s, message_count = time.monotonic(), 0
    while channels:
        summary = f"{message_count} messages, and {len(channels)} channels without all names, after {time.monotonic() - start_time_s:.0f} s"
        require_promise(process.poll() is None, f"the follower exited with code {process.poll()}; it had {summary}")
        require_promise(time.monotonic() - start_time_s < TIMEOUT_S, f"the follower has {summary}")
        time.sleep(2)
        try:
            message_count = count_current_messages(follower)
            while channels and message_count == CHANNEL_COUNT * AUTHOR_COUNT and has_all_names(follower, channels[-1]):
                channels.pop()
        except (OSError, CheckError):
            continue  # A stalled or dead follower fails the next iteration's checks.
    return f"the follower has {message_count} messages and their authors' names after {time.monotonic() - start_time_s:.0f} s"


if __name__ == "__main__":
    sys.exit(run_script(run_named_authors))

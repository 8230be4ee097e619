#!/usr/bin/env python3
"""A reader follows a new, empty channel; its device is offline while the first messages are saved and pruned, and it then gets the later ones without notice of the gap.

Kind: wrong answer
Trigger: plain use
Promise: B16, R7
Got: `baltic tail --follow` on the channel and on the device stream prints the sequences 6 to 10 and keeps running. Messages 1 to 5 were posted and removed after both readers began. A reader that has had one message exits with 1 at the gap.
Cause: ChannelSource.readBatch reports no gap while its cursor has offset 0, and takes historyEnd again at each such read. DeviceStream.createSource does the same while ReaderState.isAtStart. So "before it began" means before its first message, and not before its first read.
Fix: Take historyEnd, startPrunedCount and historyEnds once, or until the channel is first caught up, and report later gaps at offset 0 too.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time

from clients_support import CHANNEL, IS_CONTROL, get_progress, poll_condition, post_lines, require_promise, run_case, run_cli, wait_for_condition
from clock_support import CLOCK_SOURCE
from cluster import Cluster, start_processes

PRUNER_DELAY_S = 20


def run_scenario(cluster: Cluster) -> str:
    library_path, marker_path = cluster.directory / "advance_clock.so", cluster.directory / "clock-advanced"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DMARKER_PATH="{marker_path}"', "-x", "c", "-", "-o", library_path], input=CLOCK_SOURCE.encode(), check=True)
    os.environ["LD_PRELOAD"] = str(library_path)
    *holders, phone = cluster.start_nodes([[CHANNEL]] * 5)
    author = holders[0]
    run_cli(author, "channel", "set-retention", "--deployment", str(cluster._authority_directory), CHANNEL, "--days", "1").check_returncode()
    if IS_CONTROL:
        post_lines(author, ["first"])
    wait_for_condition(lambda: get_progress(phone)["caughtUp"] and get_progress(phone)["messageCount"] == int(IS_CONTROL), "the phone is not caught up")
    readers = {
        name: cluster.spawn_process(["tail", "--data", str(phone.data_directory), "--follow", "--json", *arguments], cluster.directory / name)
        for name, arguments in {"channel": [CHANNEL], "device": []}.items()
    }
    time.sleep(10)
    phone.set_online(False)
    post_lines(author, [f"missed-{index}" for index in range(5)])
    time.sleep(PRUNER_DELAY_S)
    for node in holders:
        node.stop_process()
    marker_path.touch()  # Three days pass for all processes.
    start_processes(holders)
    wait_for_condition(lambda: all(get_progress(node)["floorOffset"] >= 5 for node in holders), "the holders have not pruned")
    post_lines(author, [f"later-{index}" for index in range(5)])
    phone.set_online(True)
    wait_for_condition(lambda: get_progress(phone)["messageCount"] >= 5, "the phone lacks the later messages")
    poll_condition(lambda: all(reader.poll() is not None for reader in readers.values()), 10)
    outputs = {name: (cluster.directory / name).read_text() for name in readers}
    sequences = {name: [json.loads(line)["sequence"] for line in output.splitlines() if line.startswith("{")] for name, output in outputs.items()}
    notified_names = [name for name, output in outputs.items() if "retention has removed" in output]
    summary = f"the readers got the sequences {sequences}, and {notified_names} got a notice of the 5 pruned messages"
    require_promise(len(notified_names) == len(readers), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

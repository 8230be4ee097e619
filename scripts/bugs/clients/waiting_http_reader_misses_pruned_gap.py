#!/usr/bin/env python3
"""An HTTP reader follows an empty channel whose first messages are pruned while its device is offline; its stream ends normally, and its next request skips the gap.

Kind: wrong answer
Trigger: plain use
Promise: B16, R7. docs/http-api.md: "A response ends where retention has removed messages, and the next request from its last cursor gets 410."
Got: Both streams ended, and the repeated requests got 200 with the sequences 6 to 10. A reader that has had one message gets 410 `pruned`.
Cause: MessageStream.sendFailure reports the gap only in a trailer, which fetch, java.net.http and http.client do not expose. A reader
    without a message has no cursor, so its next request is a new read from the start. Only TailCommand handles that case.
Fix: The response's header `Baltic-Cursor` has a cursor that the next request can present.
"""

from __future__ import annotations

import contextlib
import http.client
import json
import os
import subprocess
import sys
import threading
import time

from clients_support import CHANNEL, IS_CONTROL, get_progress, poll_condition, post_lines, require_promise, run_case, run_cli, wait_for_condition
from clock_support import CLOCK_SOURCE
from cluster import LOOPBACK_HOST, Cluster, Node, start_processes
from waiting_reader_misses_pruned_gap import PRUNER_DELAY_S


def follow_stream(node: Node, path: str, events: list[int | str]) -> None:
    """Appends each sequence, each normal end and the first error code to events. Resumes from the last cursor after each end."""
    cursor = ""
    with contextlib.suppress(OSError, http.client.HTTPException):  # The node stops at the end of the scenario.
        while True:
            connection = http.client.HTTPConnection(LOOPBACK_HOST, node.http_port)
            connection.request("GET", f"{path}?follow=true" + (f"&cursor={cursor}" if cursor else ""), headers=node.get_authorization_header())
            response = connection.getresponse()
            if response.status != 200:
                events.append(json.load(response)["code"])
                return
            cursor = response.getheader("Baltic-Cursor", cursor)
            for message in map(json.loads, filter(bytes.strip, response)):
                cursor = message["cursor"]
                events.append(message["sequence"])
            events.append("end")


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
    events: dict[str, list[int | str]] = {path: [] for path in (f"/v1/channels/{CHANNEL}/messages", "/v1/messages")}
    for path, path_events in events.items():
        threading.Thread(target=follow_stream, args=(phone, path, path_events), daemon=True).start()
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
    is_reported = poll_condition(lambda: all("pruned" in path_events for path_events in events.values()), 10)
    summary = f"the readers got {list(events.values())}"
    require_promise(is_reported, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

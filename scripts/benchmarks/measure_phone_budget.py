#!/usr/bin/env python3
"""Measures a phone's disk under max_bytes, or its traffic with on-demand channels.

$BALTIC is the launcher. Four laptops hold three busy channels and a crew channel, all on loopback.
"""

import argparse
import base64
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))

from cluster import Cluster, Node, require_condition, start_processes

BUSY_CHANNELS = ["busy0", "busy1", "busy2"]
CREW_CHANNEL = "crew"
BATCH_MESSAGE_COUNT = 50
PAYLOAD_BYTES = 1000


def call_json(node: Node, method: str, path: str) -> Any:
    return json.loads(node.call_api(method, path).body)


def post_lines(node: Node, channel: str, message_count: int) -> None:
    lines = [base64.b85encode(os.urandom(PAYLOAD_BYTES * 4 // 5)) for _ in range(message_count)]
    node.call_api("POST", f"/v1/channels/{channel}/lines?timeout_ms=20000", b"\n".join(lines))


def sync_channels(phone: Node) -> float:
    """Returns the seconds that a complete sync has taken."""
    start_time = time.monotonic()
    result = call_json(phone, "POST", "/v1/sync?timeout_ms=25000")
    require_condition(result["caughtUp"] and result["unsavedCount"] == 0, f"the sync ended with {result}")
    return time.monotonic() - start_time


def read_device_stream(phone: Node, cursor: str) -> tuple[str, int]:
    """Returns the cursor at the stream's end, and the number of gaps before it."""
    gap_count = 0
    while True:
        response = phone.send_request("GET", "/v1/messages" + (f"?cursor={cursor}" if cursor else ""))
        require_condition(response.status in (200, 410), f"the stream returned {response.status}")
        lines = response.body.strip().rsplit(b"\n", 1)
        if not lines[-1]:
            return cursor, gap_count
        cursor = json.loads(lines[-1])["cursor"]
        gap_count += response.status == 410


def measure_directory(node: Node) -> int:
    output = subprocess.run(["du", "-sb", str(node.data_directory)], capture_output=True, text=True).stdout
    return int(output.split()[0])


def measure_storage(laptops: list[Node], phone: Node, limit_bytes: int, turnover_count: int) -> None:
    for channel in BUSY_CHANNELS:
        phone.call_api("PUT", f"/v1/channels/{channel}?max_bytes={limit_bytes // len(BUSY_CHANNELS)}")
    round_count = limit_bytes // (len(BUSY_CHANNELS) * BATCH_MESSAGE_COUNT * PAYLOAD_BYTES)
    cursor = ""
    for turnover in range(1, turnover_count + 1):
        sizes, gap_count = [], 0
        for index in range(round_count):
            if index == round_count * 9 // 10:
                phone.stop_process()
            for channel in BUSY_CHANNELS:
                post_lines(laptops[index % len(laptops)], channel, BATCH_MESSAGE_COUNT)
            if index % 10 == 0:
                post_lines(laptops[0], CREW_CHANNEL, 1)
                if phone.process is not None:
                    cursor, new_gap_count = read_device_stream(phone, cursor)
                    gap_count += new_gap_count
                    sizes.append(measure_directory(phone))
        start_time = time.monotonic()
        phone.start_process(offline=True)
        start_s = time.monotonic() - start_time
        print(
            f"turnover={turnover} mean_share={statistics.mean(sizes) / limit_bytes:.3f} max_share={max(sizes) / limit_bytes:.3f}",
            f"gap_count={gap_count} start_s={start_s:.2f} catch_up_s={sync_channels(phone):.2f}",
            flush=True,
        )
    print(subprocess.run(f"du -sb {phone.data_directory}/*/*", shell=True, capture_output=True, text=True).stdout)


def measure_traffic(laptops: list[Node], phone: Node, session_count: int, session_s: int) -> None:
    """Each session syncs, reads the newest page of each busy channel, posts once and stays online."""
    for channel in BUSY_CHANNELS:
        phone.call_api("PUT", f"/v1/channels/{channel}?priority=on-demand&max_bytes=160000000")
        post_lines(laptops[0], channel, BATCH_MESSAGE_COUNT)
    is_finished = threading.Event()

    def post_messages() -> None:
        index = 0
        while not is_finished.wait(1 / (4 * len(BUSY_CHANNELS))):
            index += 1
            post_lines(laptops[index % len(laptops)], BUSY_CHANNELS[index % len(BUSY_CHANNELS)], 1)

    thread = threading.Thread(target=post_messages)
    thread.start()
    try:
        for session in range(1, session_count + 1):
            phone.stop_process()
            for _ in range(10):
                post_lines(laptops[0], CREW_CHANNEL, 1)
            phone.start_process(offline=True)
            start_time = time.monotonic()
            sync_s = sync_channels(phone)
            page_times = []
            for channel in BUSY_CHANNELS:
                page_start_time = time.monotonic()
                page = call_json(phone, "GET", f"/v1/channels/{channel}/history?preview=true")
                page_times.append(time.monotonic() - page_start_time)
                require_condition(page["complete"] and len(page["messages"]) == 50, f"the page of {channel} is incomplete")
            post_lines(phone, BUSY_CHANNELS[0], 1)
            active_status, active_s = phone.get_status(), time.monotonic() - start_time
            time.sleep(max(0, session_s - active_s))
            status = phone.get_status()
            total_bytes = status["receivedBytes"] + status["sentBytes"]
            idle_bytes = total_bytes - active_status["receivedBytes"] - active_status["sentBytes"]
            print(
                f"session={session} sync_s={sync_s:.2f} max_page_s={max(page_times):.3f} bytes={total_bytes}",
                f"idle_bytes_per_s={idle_bytes / max(1, session_s - active_s):.0f}",
                f"monthly_mb_at_30_sessions_a_day={total_bytes * 900 / 1e6:.0f}",
                flush=True,
            )
    finally:
        is_finished.set()
        thread.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("resource", choices=["storage", "traffic"])
    parser.add_argument("--limit-mb", type=int, default=500, help="the total of the three limits")
    parser.add_argument("--turnover-count", type=int, default=10)
    parser.add_argument("--session-count", type=int, default=5)
    parser.add_argument("--session-s", type=int, default=60)
    arguments = parser.parse_args()
    with Cluster() as cluster:
        *laptops, phone = cluster.enroll_nodes([[*BUSY_CHANNELS, CREW_CHANNEL]] * 5, contact_count=4)
        start_processes([*laptops, phone])
        if arguments.resource == "storage":
            measure_storage(laptops, phone, arguments.limit_mb * 1_000_000, arguments.turnover_count)
        else:
            measure_traffic(laptops, phone, arguments.session_count, arguments.session_s)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Prints the bytes that a phone writes at its block device for each payload byte of live traffic.

Six nodes run on loopback, and five of them post at random times to three channels. Two phones each have their own
ext4 file system with a journal: one only follows, and one also posts and reads its device stream. $BALTIC is the
launcher. Needs root, mkfs.ext4 and loop devices.
"""

from __future__ import annotations

import argparse
import http.client
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))

from cluster import LOOPBACK_HOST, Cluster, Node, check_connected, prepare_run, start_processes, wait_until, wait_until_complete

CHANNELS = ["jobs", "chat", "alerts"]
IMAGE_BYTES = 1 << 30
SECTOR_BYTES = 512
WARM_UP_S = 5


@contextmanager
def move_to_ext4(node: Node) -> Iterator[Path]:
    """Moves the data directory of the stopped node to a new loop device, and yields that device's statistics file."""
    mount_point = node.cluster.directory / f"{node.name}-disk"
    mount_point.mkdir()
    with tempfile.NamedTemporaryFile(prefix="baltic-ext4-") as image:
        image.truncate(IMAGE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-b4096", "-Elazy_itable_init=0,lazy_journal_init=0", image.name], check=True)
        subprocess.run(["mount", "-n", "-o", "loop", image.name, mount_point], check=True)
        try:
            node.data_directory = Path(shutil.move(node.data_directory, mount_point))
            device = mount_point.stat().st_dev
            yield Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        finally:
            if node.process is not None:
                node.stop_process()
            subprocess.run(["umount", "-n", mount_point], check=True)


def read_counters(node: Node, statistics_path: Path) -> tuple[int, int]:
    """Returns the written bytes and the cache flushes of the device, after writing its dirty pages."""
    subprocess.run(["sync", "-f", node.data_directory], check=True)
    fields = statistics_path.read_text().split()
    return int(fields[6]) * SECTOR_BYTES, int(fields[15])


def read_device_stream(node: Node) -> None:
    connection = http.client.HTTPConnection(LOOPBACK_HOST, node.http_port)
    connection.request("GET", "/v1/messages?follow=true", headers=node.get_authorization_header())
    with suppress(OSError, http.client.HTTPException):
        response = connection.getresponse()
        while response.read1():
            pass


def post_messages(author: Node, rate: float, duration_s: float, payload_bytes: int) -> int:
    """Posts as a Poisson process of rate messages a second, and returns their count."""
    post_time = time.monotonic()
    end_time = post_time + duration_s
    post_count = 0
    while (post_time := post_time + random.expovariate(rate)) < end_time:
        time.sleep(max(0, post_time - time.monotonic()))
        author.post_message(random.choice(CHANNELS), os.urandom(payload_bytes), wait="stored")
        post_count += 1
    return post_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=120, help="messages a second, of all authors together")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--payload-bytes", type=int, default=1024)
    arguments = parser.parse_args()
    prepare_run()
    with Cluster() as cluster, ExitStack() as mounts, ThreadPoolExecutor() as executor:
        nodes = cluster.enroll_nodes([CHANNELS] * 6, contact_count=1)
        authors = nodes[:-1]
        phones = {"passive": nodes[-1], "posting and reading": nodes[-2]}
        statistics_paths = {role: mounts.enter_context(move_to_ext4(phone)) for role, phone in phones.items()}
        start_processes(nodes)
        wait_until(lambda: check_connected(nodes), 30)
        threading.Thread(target=read_device_stream, args=[nodes[-2]], daemon=True).start()

        def run_authors(duration_s: float) -> int:
            rate = arguments.rate / len(authors)
            return sum(executor.map(lambda author: post_messages(author, rate, duration_s, arguments.payload_bytes), authors))

        run_authors(WARM_UP_S)
        initial_counters = {role: read_counters(phone, statistics_paths[role]) for role, phone in phones.items()}
        start_time = time.monotonic()
        post_count = run_authors(arguments.seconds)
        print(f"{post_count / (time.monotonic() - start_time):.0f} messages/s", end="")
        time.sleep(1)
        for role, phone in phones.items():
            written_bytes, flush_count = read_counters(phone, statistics_paths[role])
            initial_bytes, initial_flush_count = initial_counters[role]
            print(
                f" | {role}: {(written_bytes - initial_bytes) / post_count / arguments.payload_bytes:.1f} bytes per payload byte,"
                f" {(flush_count - initial_flush_count) / post_count:.2f} flushes per message",
                end="",
            )
        print()
        wait_until_complete(nodes)


if __name__ == "__main__":
    main()

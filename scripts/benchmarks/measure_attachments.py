#!/usr/bin/env python3
"""Measures attachments on real nodes, with one phone behind a shaped link.

upload: the phone's IP bytes and time to save a large attachment. download: its rate and the growth of its RSS in fetching one.
text: the time to save texts that follow a 3 MB photo on 1 Mbit/s. Needs root, iproute2 and /dev/net/tun.
Everything runs in new network, mount and process namespaces, so it reaches no real network.
"""

from __future__ import annotations

import argparse
import http.client
import json
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))

from cluster import LOOPBACK_HOST, Cluster, Node, require_condition, wait_for_condition
from link_shaper import LinkShape
from measure_links import FIRST_PORT, PHONE_HOST, SERVER_HOST, connect_phone, enter_namespace, start_sources
from nat_network import UNSHARE, run_ip

CHANNEL = "crew"
SOURCE_COUNT = 4
SETTLE_S = 5
TIMEOUT_S = 600
FAST_LINK = LinkShape(50, 60)
SLOW_LINK = LinkShape(1, 60)
PHOTO_BYTES = 3_000_000
TEXT_COUNT = 15


@contextmanager
def run_phone(cluster: Cluster, name: str, shape: LinkShape) -> Iterator[Node]:
    """Starts a new phone behind a link of shape, and moves the calling thread to its side."""
    (phone,) = cluster.enroll_nodes([[CHANNEL]])
    phone.udp_address, phone.firewall = f"{PHONE_HOST}:{FIRST_PORT}", None
    with connect_phone(name, shape), enter_namespace(name):
        phone.start_process(contacts=cluster.nodes[:1])
        wait_for_condition(lambda: len(phone.get_status()["links"]) >= SOURCE_COUNT, "the phone has its links")
        time.sleep(SETTLE_S)
        yield phone
        phone.stop_process()


def send_long_request(node: Node, method: str, path: str, body: bytes | None = None) -> bytes:
    connection = http.client.HTTPConnection(LOOPBACK_HOST, node.http_port, timeout=TIMEOUT_S)
    connection.request(method, path, body, node.get_authorization_header())
    response = connection.getresponse()
    content = response.read()
    require_condition(response.status == 200, f"{method} {path} returned {response.status} {content[:200]!r}")
    return content


def save_content(node: Node, content: bytes) -> str:
    reply = send_long_request(node, "POST", f"/v1/channels/{CHANNEL}/attachments?timeout_ms={1000 * TIMEOUT_S}", content)
    return str(json.loads(reply)["reference"])


def read_process_mib(node: Node, field: str) -> float:
    status = Path(f"/proc/{node.get_process().pid}/status").read_text()
    return int(re.findall(rf"{field}:\s*(\d+)", status)[0]) / 1024


def read_sent_bytes(node: Node) -> int:
    counters = Path(f"/proc/{node.get_process().pid}/net/dev").read_text().split("access:")[1].split()
    return int(counters[8])


def describe_transfer(content: bytes, start_time: float, node: Node, initial_mib: float) -> str:
    duration_s = time.monotonic() - start_time
    mbit_per_s = 8e-6 * len(content) / duration_s
    growth_mib = read_process_mib(node, "VmHWM") - initial_mib
    return f"{duration_s:.1f} s, {mbit_per_s / FAST_LINK.mbit_per_s:.1%} of the link, RSS {initial_mib:.0f} + {growth_mib:.0f} MiB"


def measure_upload(cluster: Cluster, content: bytes) -> None:
    with run_phone(cluster, "upload", FAST_LINK) as phone:
        initial_bytes, initial_mib, start_time = read_sent_bytes(phone), read_process_mib(phone, "VmRSS"), time.monotonic()
        save_content(phone, content)
        description = describe_transfer(content, start_time, phone, initial_mib)
        print(f"upload: {description}, {(read_sent_bytes(phone) - initial_bytes) / len(content):.3f} times its size", flush=True)


def measure_download(cluster: Cluster, content: bytes) -> None:
    reference = save_content(cluster.nodes[0], content)
    with run_phone(cluster, "download", FAST_LINK) as phone:
        initial_mib, start_time = read_process_mib(phone, "VmRSS"), time.monotonic()
        copy = send_long_request(phone, "GET", f"/v1/attachments/{reference}")
        print(f"download: {describe_transfer(content, start_time, phone, initial_mib)}", flush=True)
        require_condition(copy == content, "the fetched content differs")


def measure_text(cluster: Cluster, content: bytes) -> None:
    with run_phone(cluster, "text", SLOW_LINK) as phone:
        reply = phone.call_api("POST", f"/v1/channels/{CHANNEL}/attachments?wait=stored", content[:PHOTO_BYTES])
        durations_s = []
        for _ in range(TEXT_COUNT):
            start_time = time.monotonic()
            phone.save_message(CHANNEL)
            durations_s.append(time.monotonic() - start_time)
            time.sleep(max(0, 1 - durations_s[-1]))
        status = json.loads(phone.call_api("GET", f"/v1/attachments/{json.loads(reply.body)['reference']}/status").body)
        durations_s.sort()
        print(f"text: median {durations_s[TEXT_COUNT // 2]:.2f} s, max {durations_s[-1]:.2f} s; the photo is still {status['state']}", flush=True)


MEASUREMENTS = {"upload": measure_upload, "download": measure_download, "text": measure_text}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(MEASUREMENTS), help=f"any of: {', '.join(MEASUREMENTS)}")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[2] / "baltic")
    parser.add_argument("--bytes", type=int, default=100_000_000, help="the size of the large attachment")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - set(MEASUREMENTS):
        parser.error(f"unknown measurements: {', '.join(sorted(unknown))}")
    if os.getpid() != 1:
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv])
    subprocess.run(["mount", "-n", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    run_ip("link set lo up")
    run_ip(f"address add {SERVER_HOST} dev lo")
    with Cluster(arguments.launcher) as cluster:
        start_sources(cluster, SOURCE_COUNT, [CHANNEL])
        for name in dict.fromkeys(arguments.names):
            MEASUREMENTS[name](cluster, os.urandom(arguments.bytes))


if __name__ == "__main__":
    main()

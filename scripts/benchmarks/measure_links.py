#!/usr/bin/env python3
"""Measures a catch-up of real nodes over shaped links, alone or beside one TCP download with CUBIC.

Prints Mbit/s of payload: TCP alone, the catch-up, and TCP beside it. Needs root, iproute2 and /dev/net/tun.
Everything runs in new network, mount and process namespaces, so it reaches no real network.
"""

from __future__ import annotations

import argparse
import ctypes
import multiprocessing
import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))

from cluster import Cluster, Node, wait_for_condition
from link_shaper import LinkShape, open_tun_device, run_shaper
from nat_network import UNSHARE, run_ip

SERVER_HOST = "198.51.100.1"
PHONE_HOST = "203.0.113.2"
FIRST_PORT = 7400
PAYLOAD_BYTES = 20_000
REFERENCE_S = 5
CATCH_UP_TIMEOUT_S = 600
CLONE_NEWNET = 0x40000000

# Each link's shape, and whether a TCP download competes with the catch-up.
LINKS = {
    "plain": (LinkShape(20, 60), False),
    "lossy": (LinkShape(4, 100, loss_percent=2), False),
    "policer": (LinkShape(4, 60, policer_bytes=32_000), False),
    "satellite": (LinkShape(10, 600, loss_percent=1), False),
    "wifi": (LinkShape(8, 20, queue_ms=300, hold_ms=130, hold_period_ms=170), False),
    "mild-wifi": (LinkShape(8, 20, queue_ms=300, hold_ms=50, hold_period_ms=100), False),
    "short-queue": (LinkShape(20, 60, queue_ms=20), True),
    "codel": (LinkShape(20, 60, queue_ms=1000, is_managed=True), True),
    "medium-queue": (LinkShape(20, 60), True),
    "deep-queue": (LinkShape(20, 60, queue_ms=500), True),
}


@contextmanager
def enter_namespace(name: str) -> Iterator[None]:
    """Moves the calling thread, and the processes that it starts, into a network namespace."""
    set_namespace = ctypes.CDLL(None, use_errno=True).setns
    with open("/proc/thread-self/ns/net") as outer, open(f"/run/netns/{name}") as inner:
        if set_namespace(inner.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"cannot enter the namespace {name}")
        try:
            yield
        finally:
            set_namespace(outer.fileno(), CLONE_NEWNET)


@contextmanager
def connect_phone(name: str, shape: LinkShape) -> Iterator[None]:
    """Creates the namespace name behind a shaped link."""
    run_ip(f"netns add {name}")
    descriptors = [open_tun_device("access")]
    with enter_namespace(name):
        descriptors.append(open_tun_device("access"))
        for command in ("link set lo up", "link set access up txqueuelen 9000", f"address add {PHONE_HOST} dev access"):
            run_ip(command)
        run_ip("route add default dev access")
    run_ip("link set access up txqueuelen 9000")
    run_ip(f"route add {PHONE_HOST} dev access")
    shaper = multiprocessing.get_context("fork").Process(target=run_shaper, args=(shape, *descriptors))
    shaper.start()
    os.setpriority(os.PRIO_PROCESS, shaper.pid or 0, -15)  # A late shaper would add jitter.
    try:
        yield
    finally:
        shaper.kill()
        shaper.join()
        for descriptor in descriptors:
            os.close(descriptor)


class TcpDownload:
    def __init__(self, namespace: str) -> None:
        self.received_bytes = 0
        with enter_namespace(namespace):
            self._client = socket.socket()
        with socket.create_server((SERVER_HOST, 0)) as listener:
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")  # type: ignore[attr-defined]
            self._client.connect(listener.getsockname())
            self._server = listener.accept()[0]
        for target in (self._send_bytes, self._receive_bytes):
            threading.Thread(target=target, daemon=True).start()

    def _send_bytes(self) -> None:
        with suppress(OSError), self._server:
            while True:
                self._server.sendall(bytes(1 << 16))

    def _receive_bytes(self) -> None:
        with suppress(OSError), self._client:
            while block := self._client.recv(1 << 20):
                self.received_bytes += len(block)

    def close(self) -> None:
        self._client.shutdown(socket.SHUT_RDWR)


def count_messages(node: Node, channel: str) -> int:
    return int(node.get_status()["channels"][channel]["messageCount"])


def start_sources(cluster: Cluster, source_count: int, channels: list[str]) -> list[Node]:
    sources = cluster.enroll_nodes([channels] * source_count, contact_count=source_count)
    for index, source in enumerate(sources):
        source.udp_address = f"{SERVER_HOST}:{FIRST_PORT + index}"
        source.start_process(contacts=sources[:1])
    return sources


def post_backlog(sources: list[Node], channel: str, message_count: int) -> None:
    for index in range(message_count):
        path = f"/v1/channels/{channel}/messages?wait=stored"
        sources[index % len(sources)].call_api("POST", path, os.urandom(PAYLOAD_BYTES))
    wait_for_condition(lambda: all(count_messages(node, channel) == message_count for node in sources), "the sources have the backlog")


def measure_link(cluster: Cluster, name: str, message_count: int) -> None:
    """Times the whole catch-up of the channel name, because messages are not delivered in the order of their arrival."""
    shape, has_competitor = LINKS[name]
    (phone,) = cluster.enroll_nodes([[name]])
    phone.udp_address, phone.firewall = f"{PHONE_HOST}:{FIRST_PORT}", None
    with connect_phone(name, shape):
        download = TcpDownload(name)
        time.sleep(REFERENCE_S)
        first_bytes = download.received_bytes
        time.sleep(REFERENCE_S)
        rates = [(download.received_bytes - first_bytes) / REFERENCE_S]
        if not has_competitor:
            download.close()
            time.sleep(1)
        with enter_namespace(name):
            phone.start_process(contacts=cluster.nodes[:1])
            wait_for_condition(lambda: phone.get_status()["links"], "the phone has a link")
            start_time, first_bytes = time.monotonic(), download.received_bytes
            wait_for_condition(lambda: count_messages(phone, name) == message_count, "the phone has the backlog", CATCH_UP_TIMEOUT_S)
        duration_s = time.monotonic() - start_time
        rates.append(message_count * PAYLOAD_BYTES / duration_s)
        if has_competitor:
            rates.append((download.received_bytes - first_bytes) / duration_s)
            download.close()
        phone.stop_process()
    print(f"{name:14}", *(f"{8e-6 * rate:6.2f}" for rate in rates), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("links", nargs="*", default=list(LINKS), help=f"any of: {', '.join(LINKS)}")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[2] / "baltic")
    parser.add_argument("--sources", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=20, help="the backlog, in seconds of the whole link")
    arguments = parser.parse_args()
    arguments.links = list(dict.fromkeys(arguments.links))  # Each link has one channel and one phone.
    if unknown := set(arguments.links) - set(LINKS):
        parser.error(f"unknown links: {', '.join(sorted(unknown))}")
    if os.getpid() != 1:
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv])
    subprocess.run(["mount", "-n", "-t", "tmpfs", "tmpfs", "/run"], check=True)
    run_ip("link set lo up")
    run_ip(f"address add {SERVER_HOST} dev lo")
    with Cluster(arguments.launcher) as cluster:
        sources = start_sources(cluster, arguments.sources, arguments.links)
        for name in arguments.links:
            message_count = int(LINKS[name][0].mbit_per_s * 125_000 * arguments.seconds / PAYLOAD_BYTES)
            post_backlog(sources, name, message_count)
            measure_link(cluster, name, message_count)


if __name__ == "__main__":
    main()

"""Network faults, as nftables rules for the UDP and TCP between nodes. The caller is in a private network namespace."""

from __future__ import annotations

import contextlib
import json
import subprocess
from collections.abc import Iterator

from .nodes import CONFIGS
from .record import Recorder


@contextlib.contextmanager
def drop_packets(table_name: str, conditions: list[str]) -> Iterator[None]:
    """Drops each packet that meets one of the nftables conditions, except those of the HTTP API on 127.0.0.1."""
    commands = [
        f"add table ip {table_name}",
        f"add chain ip {table_name} input {{ type filter hook input priority 0; }}",
    ]
    commands += [f"add rule ip {table_name} input ip daddr != 127.0.0.1 {condition} drop" for condition in conditions]
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table_name], check=True)


@contextlib.contextmanager
def partition_network(side: list[int], recorder: Recorder) -> Iterator[None]:
    """Drops all packets between the nodes whose indexes are in side and the other nodes."""
    addresses = "{" + ", ".join(CONFIGS[index].address for index in side) + "}"
    conditions = [f"ip saddr {addresses} ip daddr != {addresses}", f"ip daddr {addresses} ip saddr != {addresses}"]
    with drop_packets("audit_partition", conditions):
        recorder.add_event("partition", side=side)
        yield
        recorder.add_event("partition", side=[])


def limit_downlink(node_index: int, rate_kib_s: int) -> contextlib.AbstractContextManager[None]:
    condition = f"ip daddr {CONFIGS[node_index].address} limit rate over {rate_kib_s} kbytes/second burst 64 kbytes"
    return drop_packets("audit_downlink", [condition])


def drop_random_packets(loss_percent: int) -> contextlib.AbstractContextManager[None]:
    return drop_packets("audit_loss", [f"numgen random mod 100 < {loss_percent}"] if loss_percent else [])


@contextlib.contextmanager
def disable_segmentation_offload() -> Iterator[None]:
    """Loopback otherwise carries up to 64 datagrams as one packet, which a rate limit drops or passes as a whole."""
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    try:
        yield
    finally:
        subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "65535"], check=True)


@contextlib.contextmanager
def shape_downlink(node_index: int, rate_kib_s: int) -> Iterator[None]:
    """Unlike limit_downlink, queues the node's packets for up to 100 ms before it drops any."""
    address = CONFIGS[node_index].address
    commands = [
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 65536",
        f"qdisc add dev lo parent 1:1 tbf rate {rate_kib_s * 1024}bps burst 16kb latency 100ms",
        f"filter add dev lo parent 1: protocol ip u32 match ip dst {address} flowid 1:1",
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)


def read_loopback_bytes() -> int:
    """Returns the bytes that have crossed loopback in this namespace, before any nftables rule."""
    output = subprocess.run(["ip", "-json", "-stats", "link", "show", "lo"], capture_output=True, check=True).stdout
    return int(json.loads(output)[0]["stats64"]["tx"]["bytes"])

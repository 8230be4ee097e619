"""Network faults, as nftables rules for UDP. The caller is in a private network namespace."""

from __future__ import annotations

import contextlib
import subprocess
from collections.abc import Iterator

from .nodes import CONFIGS
from .record import Recorder


@contextlib.contextmanager
def drop_packets(table_name: str, conditions: list[str]) -> Iterator[None]:
    """Drops each UDP packet that meets one of the nftables conditions."""
    commands = [
        f"add table ip {table_name}",
        f"add chain ip {table_name} input {{ type filter hook input priority 0; }}",
    ]
    commands += [f"add rule ip {table_name} input meta l4proto udp {condition} drop" for condition in conditions]
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)
    yield
    subprocess.run(["nft", "delete", "table", "ip", table_name], check=True)


@contextlib.contextmanager
def partition_network(side: list[int], recorder: Recorder) -> Iterator[None]:
    """Drops all UDP between the nodes whose indexes are in side and the other nodes."""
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

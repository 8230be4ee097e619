"""Suspends a node as a phone's operating system does: no CPU time, no packets and a stopped monotonic clock."""

from __future__ import annotations

import subprocess
import sys
import time
from pathlib import Path

from .network import drop_packets
from .nodes import Node

# SIGSTOP is asynchronous, and the clock must lose only time in which no thread has read it.
STOP_DELAY_S = 0.2


def enable_suspension(nodes: list[Node], output_directory: Path) -> None:
    """Preloads suspension.c into each later process of the nodes, ahead of any library that they preload already."""
    library_path = output_directory / "suspension.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_suffix(".c")], check=True)
    for node in nodes:
        time_path = output_directory / f"suspended-{node.index}"
        time_path.write_bytes(bytes(8))
        node.environment["SUSPENDED_TIME_FILE"] = str(time_path)
        node.environment["LD_PRELOAD"] = f"{library_path} {node.environment.get('LD_PRELOAD', '')}"


def suspend_node(node: Node, duration_s: float) -> None:
    with node.pause_process(), drop_packets(f"audit_suspension_{node.index}", [f"ip daddr {node.config.address}"]):
        time.sleep(STOP_DELAY_S + duration_s)
        with Path(node.environment["SUSPENDED_TIME_FILE"]).open("r+b") as file:
            total_nanos = int.from_bytes(file.read(), sys.byteorder) + int(duration_s * 1e9)
            file.seek(0)
            file.write(total_nanos.to_bytes(8, sys.byteorder))

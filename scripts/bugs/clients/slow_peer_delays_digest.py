#!/usr/bin/env python3
"""One follower has a slow downlink; a digest with a summary of 16 KB then reaches the followers on fast links seconds late.

Kind: promise
Trigger: plain use
Promise: A23
Got: With one follower at 64 kbit/s, changes reach a follower on loopback after a median of 2.6 s and up to 7 s. On c5910364, the maximum is 0.1 s.
Cause: SummaryPacer sends in rounds that all peers share. A round ends when the slowest peer's live lane has drained, or after 5 s, and the pause after it is as long, up to 2 s. Meanwhile no peer gets a summary.
Fix: Pace each peer by its own queue.
"""

from __future__ import annotations

import statistics
import sys
import time

from clients_support import IS_CONTROL, JavaProgram, enroll_device, limit_loopback_rate, require_promise, run_case
from cluster import Cluster

SLOW_HOST = "127.0.0.2"
ENTRY_COUNT = 2_000
DURATION_S = 30
MAX_MEDIAN_DELAY_S = 1


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([["other"]])
    programs = [
        JavaProgram(cluster, "VectorReplica", enroll_device(cluster).data_directory, contact.udp_address, host, ENTRY_COUNT)
        for host in ("127.0.0.1", "127.0.0.1", SLOW_HOST)
    ]
    for program in programs:
        program.read_value("ready")
    writer, reader, _ = programs
    time.sleep(3)
    if not IS_CONTROL:
        limit_loopback_rate(SLOW_HOST, 64, "dst")
    writer.call_command("write 250")
    pending_samples: list[tuple[float, int]] = []
    delays_s: list[float] = []
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        pending_samples.append((time.monotonic(), writer.call_command("get")))
        received_version = reader.call_command("get")
        delays_s += [time.monotonic() - sample_time for sample_time, version in pending_samples if version <= received_version]
        pending_samples = [sample for sample in pending_samples if sample[1] > received_version]
        time.sleep(0.05)
    delays_s += [time.monotonic() - sample_time for sample_time, _ in pending_samples]
    median_delay_s = statistics.median(delays_s)
    summary = f"changes reach the fast reader after a median of {median_delay_s:.2f} s and at most {max(delays_s):.2f} s"
    require_promise(median_delay_s <= MAX_MEDIAN_DELAY_S, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

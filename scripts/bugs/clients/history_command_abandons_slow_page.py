#!/usr/bin/env python3
"""`baltic history --preview` on an on-demand phone with a slow downlink fails after 30 s, while the page is arriving; no retry succeeds.

Kind: hang
Trigger: plain use
Promise: G9, G10: a read gives up only "after 5 s in which no bytes of an answer arrive", and then returns the local page.
Got: At 128 kbit/s, each command for 50 messages of 16 KB exits with 1 and "Read timed out" after 30 s and 450 KB. At 2 Mbit/s (--control) it prints the page.
Cause: PageFetcher now waits for as long as bytes arrive, but PageResponse sends nothing until a whole part is fetched, and HistoryCommand uses
ApiClient's RESPONSE_TIMEOUT_MILLIS of 30 s. Nothing of the download is kept.
Fix: Read the page through ApiClient.callWhileResponsive, and end a fetch whose HTTP client has left.
"""

from __future__ import annotations

import sys
import time

from budget_support import follow_channel, post_random_lines, read_page, wait_until_caught_up
from clients_support import CHANNEL, IS_CONTROL, enroll_device, limit_loopback_rate, require_promise, run_case, run_cli, wait_for_condition
from cluster import LOOPBACK_HOST, Cluster

PHONE_HOST = "127.0.0.2"
RATE_KBIT = 2000 if IS_CONTROL else 128
PAGE_SIZE = 50
RUN_COUNT = 2


def run_scenario(cluster: Cluster) -> str:
    holders = cluster.start_nodes([[CHANNEL]] * 4)
    post_random_lines(holders[0], PAGE_SIZE, 16_000)
    wait_until_caught_up(holders)
    phone = enroll_device(cluster)
    phone.udp_address = phone.udp_address.replace(LOOPBACK_HOST, PHONE_HOST)
    phone.start_process(offline=True)
    follow_channel(phone, priority="on-demand")
    limit_loopback_rate(PHONE_HOST, RATE_KBIT, "dst")
    phone.set_online(True)
    failure_count = 0
    for _ in range(RUN_COUNT):
        wait_for_condition(lambda: read_page(phone, preview="true", limit=1)["complete"], "the phone gets no page")
        start_time, start_bytes = time.monotonic(), phone.get_status()["receivedBytes"]
        result = run_cli(phone, "history", CHANNEL, "--preview")
        line_count, received_bytes = len(result.stdout.splitlines()), phone.get_status()["receivedBytes"] - start_bytes
        print(f"exit code {result.returncode} after {time.monotonic() - start_time:.0f} s and {received_bytes // 1000} KB: {line_count} lines; {result.stderr[:100]!r}")
        failure_count += line_count < PAGE_SIZE
    summary = f"{failure_count} of {RUN_COUNT} commands printed no page"
    require_promise(failure_count == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

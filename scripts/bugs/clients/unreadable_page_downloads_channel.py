#!/usr/bin/env python3
"""A phone that follows a private channel on demand is removed from it; each read of the newest page downloads all that was posted since.

Kind: wrong answer
Trigger: plain use
Promise: G8, G9: an on-demand channel gets no backlog, and a page from a peer has up to 200 messages. docs/budgets.md measures 285 KB for a session.
Got: Each GET of the newest 50 messages costs the phone 17 MB, for 10,000 messages of 1 KB that it cannot decrypt, and nothing is kept. A new
member that still awaits its key downloads the whole channel in the same way, for an empty page. As a member (--control), a read costs 60 KB.
Cause: HistoryReader.readPage omits the messages that cannot be decrypted, and returns an empty part with a `next`. HistoryPageReader.encodePart
ends a page only at `limit` readable messages or at the channel's start, so it fetches part after part from the peer, without a bound.
Fix: End an HTTP page after a bounded number of fetched messages, and ask no peer for messages while `access` shows that they are unreadable.
"""

from __future__ import annotations

import json
import sys

from budget_support import describe_page, follow_channel, post_random_lines, read_page, sync_channels
from clients_support import CHANNEL, IS_CONTROL, get_channel_path, require_promise, run_case, wait_for_condition
from cluster import Cluster

MESSAGE_COUNT = 10_000
READ_COUNT = 3
MAX_READ_BYTES = 1_000_000


def run_scenario(cluster: Cluster) -> str:
    *_, administrator, phone = cluster.start_nodes([[CHANNEL]] * 5)
    channel = json.loads(administrator.call_api("PUT", "/v1/private-channels/site").body)["channel"]
    member_path = f"{get_channel_path(channel)}/members/{phone.id}"
    administrator.call_api("PUT", member_path)
    follow_channel(phone, channel, priority="on-demand", max_bytes=160_000_000)
    post_random_lines(administrator, 50, 1000, channel)
    wait_for_condition(lambda: len(read_page(phone, channel, preview="true")["messages"]) == 50, "the member gets no page")
    if not IS_CONTROL:
        administrator.call_api("DELETE", f"{member_path}?timeout_ms=20000")
    post_random_lines(administrator, MESSAGE_COUNT, 1000, channel)
    sync_channels(phone)
    byte_counts = []
    for _ in range(READ_COUNT):
        start_bytes = phone.get_status()["receivedBytes"]
        page = read_page(phone, channel, preview="true")
        byte_counts.append(phone.get_status()["receivedBytes"] - start_bytes)
        print(f"page: {describe_page(page)}; received {byte_counts[-1]} bytes")
    summary = f"the reads of one page of 50 messages cost {[count // 1000 for count in byte_counts]} KB"
    require_promise(min(byte_counts) <= MAX_READ_BYTES, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

"""Helpers of the cases in which a phone with a cellular link returns at a site without an uplink."""

from __future__ import annotations

import json
import time
from collections.abc import Sequence

from cluster import CheckError, wait_for_condition
from netlab import CHANNEL, Host, Lab, LabNode, get_message_count
from network_support import attach_cellular
from shaper import LinkProfile, attach_shaper

CELLULAR_LINK = LinkProfile(rate_mbit=20, delay_ms=60)
MESSAGE_COUNT = 20
SYNC_COUNT = 3
# Promise 2 applies to a message that has been within reach for 30 s.
REACH_DURATION_S = 31


def add_cellular_phone(lab: Lab, name: str, site: Host, **options) -> LabNode:
    """Adds a phone on the LAN of site whose default route is a cellular link with a round trip of 120 ms."""
    phone = lab.add_private_node(name, site, **options)
    attach_shaper(lab, attach_cellular(lab, phone), CELLULAR_LINK, CELLULAR_LINK)
    return phone


def save_missed_messages(author: LabNode, site_nodes: Sequence[LabNode]) -> None:
    """Saves MESSAGE_COUNT messages, and waits for REACH_DURATION_S and until site_nodes are caughtUp without them."""
    author.save_batch(CHANNEL, MESSAGE_COUNT)
    time.sleep(REACH_DURATION_S)
    wait_for_condition(
        lambda: all(node.get_status()["channels"][CHANNEL]["caughtUp"] and get_message_count(node) == 0 for node in site_nodes),
        "the site's followers are caughtUp without the messages",
    )


def require_truthful_syncs(phone: LabNode) -> str:
    """Syncs and disconnects phone SYNC_COUNT times. Raises CheckError if a sync is caughtUp with fewer than MESSAGE_COUNT."""
    results = []
    for _ in range(SYNC_COUNT):
        start_time = time.monotonic()
        reply = json.loads(phone.call_api("POST", "/v1/sync").body)
        elapsed_s = time.monotonic() - start_time
        phone.set_online(False)
        results.append((reply["caughtUp"], get_message_count(phone), elapsed_s))
        time.sleep(5)
    summary = "; ".join(f"caughtUp={is_caught_up} with {count} after {elapsed_s:.2f} s" for is_caught_up, count, elapsed_s in results)
    if any(is_caught_up and count < MESSAGE_COUNT for is_caught_up, count, _ in results):
        raise CheckError(f"sync reported caughtUp without all {MESSAGE_COUNT} saved messages: {summary}")
    return summary

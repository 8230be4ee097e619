#!/usr/bin/env python3
"""Phones follow a channel on demand and share a LastWriterWinsMap in it; those without a direct link do not get each other's writes.

Kind: hang
Trigger: plain use: the priority of docs/android.md's recipe, among laptops that run `baltic node run`. --control uses the priority PAUSED.
Promise: L6, B7: attachDigest reconciles the state "with the followers of channel that attach the same kind of digest", and "members without a digest relay the
  exchange" (docs/messaging.md). docs/budgets.md excludes backlog, live messages and announcements from an on-demand channel, and does not mention digests.
Got: attachDigest and announceDigest succeed. After 65 s, two query intervals, 9 to 12 of the 12 pairs lack a key, and 10 to 12 have no direct link. The control converges within 1 s.
Cause: An on-demand member has no eager peer. DigestExchange sends NOTICE, its only way through a member without a digest, only to eager peers (sendToEagerPeers, case ABSENT),
  and relayFrame forwards it only to eager peers.
Fix: Let a member with a digest and no eager peer send NOTICE to a lazy peer, and relay it to such members; or refuse a digest in an on-demand channel.
"""

from __future__ import annotations

import sys
import time
from itertools import permutations

from clients_support import CHANNEL, IS_CONTROL, poll_condition, require_promise, run_case
from cluster import Cluster, require_condition
from library_support import LibraryApplication

PHONE_COUNT = 4
TIMEOUT_S = 65


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 9, contact_count=4)
    phones = {}
    for _ in range(PHONE_COUNT):
        phone = LibraryApplication(cluster, contact)
        phones[phone.run_command("start", "offline")] = phone
        phone.run_command("follow", CHANNEL, "priority", "PAUSED" if IS_CONTROL else "ON_DEMAND")
        phone.run_command("attach", CHANNEL)
        phone.run_command("connect")
        time.sleep(2)
    time.sleep(5)
    for member_id, phone in phones.items():
        phone.run_command("put", CHANNEL, member_id, "present")

    def list_missing_pairs() -> list[tuple[str, str]]:
        return [(reader, writer) for reader, writer in permutations(phones, 2) if phones[reader].run_command("get", CHANNEL, writer) is None]

    poll_condition(lambda: not list_missing_pairs(), TIMEOUT_S)
    statuses = {member_id: phone.run_command("status", CHANNEL)["text"] for member_id, phone in phones.items()}
    require_condition(all(any(node.id in text for node in cluster.nodes if node.process) for text in statuses.values()), "a phone has no link to a laptop")
    unlinked_count = sum(writer not in statuses[reader] for reader, writer in permutations(phones, 2))
    require_condition(unlinked_count > 0, "all phones have direct links")
    missing_pairs = list_missing_pairs()
    summary = f"{len(missing_pairs)} of {PHONE_COUNT * (PHONE_COUNT - 1)} pairs of a reader and a writer lack the key; {unlinked_count} have no direct link"
    require_promise(not missing_pairs, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

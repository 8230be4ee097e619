#!/usr/bin/env python3
"""A phone on a slow link lacks one large saved post in each of several channels; its only source goes offline after 40 s,
and it reports caughtUp in the channels whose post has not arrived.

Kind: wrong answer
Trigger: plain use
Promise: C3, C5
Got: caughtUp=true with messageCount 0, in channels whose saved post was within reach for 40 s.
Cause: OfferEvidence.recordOffers retains a single source's heads only if Announcer.verifiedMillis shows a delivery in the same
channel. A source that delivers in the device's other channels counts as unverified, and its offers are removed with its link.
Fix: Record verified deliveries for each link, and not for each channel.
"""

import os
import sys
import time

from cluster import JsonObject
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import add_member, poll_until, require_promise, require_setup, run_script, stop_nodes

CHANNELS = tuple(f"site{index}" for index in range(24))
POST_BYTES = 64_000
DOWNLINK_MBIT = 0.25
REACH_TIME_S = 40


def run_scenario(lab: Lab) -> str:
    """--control keeps a second source online for the same time."""
    source = lab.add_contact("source", channels=CHANNELS)
    last_contact = lab.add_contact("last-contact", channels=(), device_class="phone")
    holders = [add_member(lab, f"holder{index}", CHANNELS) for index in range(3)]
    follower = add_member(lab, "follower", CHANNELS, device_class="phone")
    start_connected([source, *holders])
    for channel in CHANNELS:
        holders[-1].save_message(channel, os.urandom(POST_BYTES))
    sources = [source, holders[0]] if IS_CONTROL else [source]
    stop_nodes([holder for holder in holders if holder not in sources])
    lab.core.limit_rate(follower.host.core_interface, DOWNLINK_MBIT)
    follower.start_process()
    wait_until_connected([*sources, follower])
    time.sleep(REACH_TIME_S)

    def list_incomplete_channels() -> list[JsonObject]:
        return [progress for progress in follower.get_status()["channels"].values() if progress["messageCount"] == 0]

    def count_false_claims() -> int:
        return sum(progress["caughtUp"] for progress in list_incomplete_channels())

    print(f"with a source online, {count_false_claims()} of {len(list_incomplete_channels())} incomplete channels have caughtUp")
    stop_nodes(sources)
    last_contact.start_process()
    is_claim_false = poll_until(count_false_claims, 60)
    time.sleep(5)
    incomplete_count = len(list_incomplete_channels())
    require_setup(0 < incomplete_count < len(CHANNELS), f"{incomplete_count} of {len(CHANNELS)} channels are incomplete")
    summary = f"{incomplete_count} of {len(CHANNELS)} channels lack their saved post, and {count_false_claims()} of those have caughtUp"
    require_promise(not is_claim_false, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""A phone fetches a backlog from one member with a slow uplink; the get of a photo from other holders runs at 1 to 6 KB/s on an idle downlink.

Kind: hang
Trigger: plain use
Promise: A11, docs/attachments.md: the limit of 5% applies "while a catch-up fills the downlink".
Got: The backlog's source has 256 kbit/s, three holders have 512 kbit/s each, and the phone has 20 Mbit/s. After 40 s the get of 1 MB is still
  open, and 98% of the downlink is idle. It takes under 10 s without the backlog, and on release 0.2.0 with it.
Cause: TransferScheduler.displacesMessages is true for each source below MIN_SPARE_BYTES_PER_MILLI (1 Mbit/s) while any message request is
  open, even with spare capacity. BackgroundRotation then allows a nineteenth of the slow backlog's rate.
Fix: Compare the minimum with the downlink's rate or known capacity, and not with each source's; or probe with more requests while the
  messages' rate does not fall.
"""

from __future__ import annotations

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from attachment_support import fetch_attachment, get_attachment_status, save_attachment
from audit_client import follow_channel, get_progress, wait_for_condition
from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected
from operator_support import get_launcher, poll_condition, require_promise, run_case, stop_nodes
from shaper import LinkProfile, attach_shaper

BACKLOG_CHANNEL = "reports"
BACKLOG_UPLINK_KBIT = 256
HOLDER_UPLINK_KBIT = 512
PHONE_LINK = LinkProfile(rate_mbit=20, delay_ms=30)
PHOTO = os.urandom(1_000_000)
MESSAGE_COUNT = 4_000
GET_TIMEOUT_S = 40


def run_scenario(lab: Lab) -> str:
    """--control omits the backlog. --earlier-reader runs the phone on release 0.2.0."""
    source, *others = [lab.add_contact(f"reporter{index}", channels=(BACKLOG_CHANNEL,)) for index in range(4)]
    start_connected(lab.nodes)
    source.save_batch(BACKLOG_CHANNEL, MESSAGE_COUNT, 1_000)
    stop_nodes([source, *others])
    author, *holders = [lab.add_contact(name) for name in ("author", "holder0", "holder1", "holder2")]
    start_connected([author, *holders])
    reference = save_attachment(author, PHOTO)
    stop_nodes([author])
    source.start_process()
    phone = lab.add_private_node("phone")
    phone.contact_addresses = [node.udp_address for node in (source, *holders)]
    attach_shaper(lab, phone.router, PHONE_LINK, PHONE_LINK)
    if "--earlier-reader" in sys.argv:
        lab.launcher = get_launcher("BALTIC_0_2_0")
    phone.start_process()
    wait_for_condition(lambda: len(get_peer_ids(phone)) == 4, "the phone lacks a link")
    for node, rate_kbit in [(source, BACKLOG_UPLINK_KBIT), *((holder, HOLDER_UPLINK_KBIT) for holder in holders)]:
        node.host.run_script(f"tc qdisc replace dev wan0 root tbf rate {rate_kbit}kbit burst 6k latency 200ms")
    if not IS_CONTROL:
        follow_channel(phone, BACKLOG_CHANNEL)
        wait_for_condition(lambda: get_progress(phone, BACKLOG_CHANNEL)["messageCount"] > 0, "the catch-up has not begun")
    time.sleep(5)

    start_time, initial_bytes = time.monotonic(), phone.get_status()["receivedBytes"]
    result = ThreadPoolExecutor(1).submit(fetch_attachment, phone, reference, PHOTO, 10_000)
    poll_condition(result.done, GET_TIMEOUT_S)
    duration_s = time.monotonic() - start_time
    used_fraction = (phone.get_status()["receivedBytes"] - initial_bytes) * 8 / duration_s / (PHONE_LINK.rate_mbit * 1e6)
    summary = (
        f"after {duration_s:.1f} s the get is {result.result() if result.done() else 'open'}, with"
        f" {get_attachment_status(phone, reference)['storedBytes']} of {len(PHOTO)} bytes; {used_fraction:.1%} of the downlink was in use"
    )
    require_promise(result.done() and result.result() == "ok", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A device completes two invites with one peer within a round trip. If it has the higher id, both fail, and the devices have no link.

Kind: isolation
Trigger: plain use
Promise: N5, N6
Got: At a round trip of 300 ms, both completions return 502 after 12 s, and both invites are used up. With 4 s between the completions
(--control), and on release 0.2.0 (--earlier-release), both return 200 and the phones are linked.
Cause: In TicketExchange.announceSession, the offerer with the higher id keeps its other invites until the peer confirms the link, including
its own second dial, whose session then replaces the first. The answerer fails its other invites when the first link opens, which closes the second.
Fix: Let the higher id keep only the invites that it has accepted, and fail its own other offers at once.
"""

import os
import sys
import time
from pathlib import Path

from cluster import CheckError, map_concurrently
from netlab import IS_CONTROL, create_invite_answer, get_peer_ids, run_case, start_all
from network_support import guard_setup
from shaper import LinkProfile, attach_shaper

LINK = LinkProfile(rate_mbit=20, delay_ms=150)
COMPLETION_INTERVALS_S = (0.05, 0.15)


def run_double_invite_cancels_both(lab) -> str:
    """--control waits 4 s between the completions. --earlier-release runs both phones on release 0.2.0."""
    if "--earlier-release" in sys.argv:
        lab.launcher = Path(os.environ["BALTIC_0_2_0"])
    with guard_setup():
        phones = [lab.add_node(f"phone{index}", lab.attach_to_core(lab.create_host(f"phone{index}"))) for index in range(2)]
        attach_shaper(lab, phones[0].host, LINK, LINK)
        start_all(phones)
    answerer, offerer = sorted(phones, key=lambda phone: int.from_bytes(bytes.fromhex(phone.id), "big", signed=True))

    def complete_invite(completion: tuple[bytes, float]) -> int:
        answer, delay_s = completion
        time.sleep(delay_s)
        return offerer.send_request("POST", "/v1/invites/complete", answer).status

    results = []
    for interval_s in COMPLETION_INTERVALS_S:
        for is_online in (False, True):
            for phone in phones:
                phone.set_online(is_online)
            time.sleep(1)
        completions = [(create_invite_answer(offerer, answerer), delay_s) for delay_s in (0, 4 if IS_CONTROL else interval_s)]
        statuses = map_concurrently(complete_invite, completions)
        time.sleep(2)
        results.append((statuses, all(map(get_peer_ids, phones))))
    summary = "; ".join(f"statuses {statuses}, linked={is_linked}" for statuses, is_linked in results)
    if not all(is_linked for _, is_linked in results):
        raise CheckError(f"two valid invites gave no link: {summary}")
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_double_invite_cancels_both))

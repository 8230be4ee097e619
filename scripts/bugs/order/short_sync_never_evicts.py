#!/usr/bin/env python3
"""A phone with max_bytes uses the sessions of docs/android.md, sync and then disconnect; it never evicts, and grows without a bound.

Kind: wrong answer
Trigger: plain use
Promise: G3
Got: storedBytes is 24 MB with maxBytes=8 MiB and handingOver=false, 20 s after the last of 40 syncs that each took 0.05 to 0.25 s.
Cause: Only the tick runs LogEvictor.runMaintenance. MembershipService.connect schedules the first tick after 0.5 to 1 s, and disconnect
    cancels it, so a shorter session has none. After a longer one, the download of its last second stays until the next session.
Fix: Run the local maintenance (MessagingService.onTick) once more at a disconnect, or trigger the eviction by appends.
"""

import json
import sys
import time

from audit_client import follow_channel, get_progress, wait_for_condition
from netlab import IS_CONTROL, Lab
from order_support import CHAT, add_laptops, post_backlog, require_promise, require_setup, run_script, start_current

MAX_BYTES = 8 << 20
SESSION_COUNT = 40
MESSAGES_PER_SESSION = 20
PAYLOAD_BYTES = 30_000
OFFLINE_DURATION_S = 20


def run_short_sync_never_evicts(lab: Lab) -> str:
    """--control stays online for 1.5 s after each sync."""
    author, *_ = laptops = add_laptops(lab, 4, [CHAT])
    phone = lab.add_private_node("phone", channels=[CHAT])
    start_current([*laptops, phone])
    follow_channel(phone, CHAT, max_bytes=MAX_BYTES)
    wait_for_condition(lambda: not get_progress(phone, CHAT)["handingOver"], "the handover has not ended")
    phone.set_online(False)
    for _ in range(SESSION_COUNT):
        post_backlog(author, CHAT, MESSAGES_PER_SESSION, PAYLOAD_BYTES)
        require_setup(json.loads(phone.call_api("POST", "/v1/sync").body)["caughtUp"], "a sync has timed out")
        time.sleep(1.5 if IS_CONTROL else 0)
        phone.set_online(False)
        time.sleep(1)
    time.sleep(OFFLINE_DURATION_S)
    progress = get_progress(phone, CHAT)
    summary = f"storedBytes={progress['storedBytes']} with maxBytes={MAX_BYTES}, {OFFLINE_DURATION_S} s after the last sync"
    require_promise(progress["storedBytes"] <= 1.12 * MAX_BYTES, f"{summary}; handingOver={progress['handingOver']}")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_short_sync_never_evicts))

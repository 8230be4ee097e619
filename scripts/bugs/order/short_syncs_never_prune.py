#!/usr/bin/env python3
"""A phone uses only short syncs; it keeps and shows messages long after their retention period has ended.

Kind: promise
Trigger: plain use
Promise: R4 ("A device prunes after connecting and hourly")
Got: After 40 complete syncs in 60 s, a day after the period has ended, the stream still has the message. The laptops have pruned it.
Cause: LogPruner runs after 15 ticks in one process. Ticks run only online, and a sync of under 0.5 s has none. ShortSync.isFinal does not wait for a due run.
Fix: Let a sync wait for a run if the last one is over an hour old, as it waits for a handover.
"""

import json
import sys
import time

from audit_client import get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    CHAT, add_laptops, poll_condition, prune_after_two_days, read_stream_texts, require_promise, require_setup, run_script, set_retention, start_current,
    wait_for_texts,
)

SESSION_COUNT, SESSION_INTERVAL_S = 40, 1.5


def run_short_syncs_never_prune(lab: Lab) -> str:
    """--control stays online after the first sync."""
    laptops = add_laptops(lab, 4, (CHAT,))
    phone = lab.add_private_node("phone", channels=(CHAT,))
    start_current(lab.nodes)
    post_text(laptops[0], CHAT, "expired")
    wait_for_texts(phone, ["expired"], CHAT)
    set_retention(lab, laptops[0], CHAT, 1)
    prune_after_two_days(lab, laptops, CHAT)

    phone.start_process(offline=True)
    for _ in range(SESSION_COUNT):
        reply = json.loads(phone.call_api("POST", "/v1/sync").body)
        require_setup(reply["caughtUp"] and reply["unsavedCount"] == 0, f"the sync returned {reply}")
        if not IS_CONTROL:
            phone.set_online(False)
        time.sleep(SESSION_INTERVAL_S)
    is_pruned = poll_condition(lambda: get_progress(phone, CHAT)["floorOffset"] > 0, 2)
    summary = f"two days into a period of one, after {SESSION_COUNT} complete syncs, the phone's stream is {read_stream_texts(phone, CHAT)}"
    require_promise(is_pruned, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_short_syncs_never_prune))

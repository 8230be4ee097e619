#!/usr/bin/env python3
"""A phone's first process after a reboot makes only a short sync; the days for which it was switched off never count, and expired posts stay.

Kind: promise
Trigger: plain use
Promise: R3, R4, docs/retention.md: a reboot counts "as far as the boot clocks of two neighbors have advanced", if they have answered before it
    and are "among the first neighbors after it"
Got: Three days into a period of one, the phone still has all 5 posts after a complete sync and a later process that stays online. The same
    three laptops are its neighbors throughout, and have pruned. In the control run the first process stays online, and prunes.
Cause: LogPruner.advancePruning starts a run without HoldingClock.askNeighbors, so the downtime stays unconfirmed. HoldingClock's constructor
    has already replaced the stored sample and witnesses by a new epoch, so the next process cannot confirm it either.
Fix: Store the unconfirmed downtime until it is counted or dismissed, and ask the neighbors for their clocks in a short sync.
"""

import json
import sys
import time
import uuid

from audit_client import wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, get_floor, poll_until, post_texts, require_precondition, require_promise, run_script,
    set_retention, start_members, start_offline, stop_members, wait_for_floor,
)

TEXTS = create_texts("expired")


def replace_boot_id(lab: Lab, node: LabNode) -> None:
    """Gives the next processes of node another boot id, in a private mount namespace."""
    path = lab.directory / f"{node.name}-boot-id"
    path.write_text(f"{uuid.uuid4()}\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    node.command_prefix = ["unshare", "--mount", "sh", "-c", script, str(path), *node.command_prefix]


def run_scenario(lab: Lab) -> str:
    """--control omits the process that only syncs."""
    laptops = add_members(lab, "author", "second", "third")
    phone = lab.add_private_node("phone")
    start_members(lab, *laptops, phone)
    post_texts(laptops[0], TEXTS)
    wait_for_count(phone, CHANNEL, len(TEXTS))
    set_retention(lab, lab.nodes, 1)
    time.sleep(PRUNER_DELAY_S + 3)
    stop_members(*lab.nodes)
    advance_clocks(lab, 3)
    replace_boot_id(lab, phone)
    start_members(lab, *laptops)
    if not IS_CONTROL:
        start_offline(phone)
        reply = json.loads(phone.call_api("POST", "/v1/sync").body)
        require_precondition(reply["caughtUp"] and reply["unsavedCount"] == 0, f"the sync returned {reply}")
        phone.stop_process()
    start_members(lab, phone)
    wait_for_floor(laptops, len(TEXTS))
    is_pruned = poll_until(lambda: get_floor(phone)["floorOffset"], PRUNER_DELAY_S + 10)
    summary = f"three days into a period of one, the laptops have pruned {len(TEXTS)} posts, and the phone {get_floor(phone)['floorOffset']}"
    require_promise(is_pruned, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

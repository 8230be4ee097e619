#!/usr/bin/env python3
"""An attachment's holders prune it while its author is offline, and retention is turned off; the author reports `saved` with the only copy.

Kind: loss
Trigger: plain use
Promise: A1, docs/attachments.md: `saved` means three pinned copies, and "the app may delete its copy of a saved attachment".
Got: The author is linked to all three holders, none of which has a copy, and reports `saved` with those three. Nobody pins it again. The app
    deletes its copy, and a get returns 504, although the current policy keeps the attachment for ever.
Cause: HolderExchange.isNamedWrongly stays silent for an attachment with a tombstone, whatever the current policy is. With retention off,
    HoldingPeriods.expireAttachments never runs, so the tombstone never ends either.
Fix: Store the period with each tombstone, and report the copy as missing once the current period is longer or off.
"""

from __future__ import annotations

import os
import sys
import time

from attachment_support import (
    delete_attachment, fetch_attachment, format_names, get_attachment_status, list_attachment_roles, list_pinning_nodes, save_attachment,
)
from audit_client import DAY_S, set_clock_offset
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import PRUNER_DELAY_S, add_phones, poll_condition, require_promise, run_case, set_retention, stop_nodes

CONTENT = os.urandom(300_000)
REPLACEMENT_TIMEOUT_S = 60


def run_retention_off_counts_pruned_holders(lab: Lab) -> str:
    """--control turns retention off before the holders prune."""
    contact = lab.add_contact("contact")
    author, *phones = add_phones(lab, "phone", 3)
    holders = [contact, *phones]
    start_connected(lab.nodes)
    reference = save_attachment(author, CONTENT)
    set_retention(lab, contact, 1)
    time.sleep(PRUNER_DELAY_S + 2)
    if IS_CONTROL:
        set_retention(lab, contact, 0)
    stop_nodes(lab.nodes)
    for node in lab.nodes:
        set_clock_offset(node, 2 * DAY_S)
    start_connected(holders)
    if not IS_CONTROL:
        require_condition(poll_condition(lambda: not any(map(list_attachment_roles, holders)), 60), "the holders have not pruned")
        set_retention(lab, contact, 0)

    start_all([author])
    wait_until_connected(lab.nodes)
    poll_condition(lambda: len(list_pinning_nodes(lab.nodes)) == 3, REPLACEMENT_TIMEOUT_S)
    status = get_attachment_status(author, reference)
    require_condition(status["storedBytes"] == len(CONTENT), f"the author has pruned its copy: {status}")
    summary = f"the author reports {status['state']} with {len(status['holders'])} holders; {format_names(list_pinning_nodes(lab.nodes))} have pinned it"
    if status["state"] == "saved":
        delete_attachment(author, reference)
    result = fetch_attachment(author, reference, CONTENT, 10_000)
    summary += f", and after the deletion of a saved copy the get returns {result}"
    require_promise(result == "ok", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_retention_off_counts_pruned_holders))

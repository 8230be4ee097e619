#!/usr/bin/env python3
"""An attachment's holders prune it under release 0.2.0 while its author is offline; after the upgrade all three pin it again for a new period.

Kind: promise
Trigger: plain use
Promise: docs/attachments.md: "a device deletes each copy that it has held for the period", and a holder that "has pruned its copy within three
    periods" is not replaced.
Got: Two days after a policy of one day, the author keeps its copy, the holders have the attachment again, and a get returns it.
Cause: HoldingPeriods.readRecord discards every record of release 0.2.0, so the author's period starts again at the upgrade. That release
    has left no tombstones, so HolderExchange.isNamedWrongly reports each expired copy as lost, and the author replaces it at once.
Fix: Keep the earlier record of an own attachment that has never been pinned, and let the author prune before it replaces a holder.
"""

from __future__ import annotations

import os
import sys
import time

from attachment_support import fetch_attachment, list_attachment_roles, save_attachment
from audit_client import DAY_S, set_clock_offset
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import PRUNER_DELAY_S, add_phones, get_launcher, poll_condition, require_promise, run_case, set_retention, stop_nodes

CONTENT = os.urandom(300_000)


def run_upgrade_renews_expired_attachment(lab: Lab) -> str:
    """--control runs the new release from the start."""
    new_launcher = lab.launcher
    lab.launcher = new_launcher if IS_CONTROL else get_launcher("BALTIC_0_2_0")
    contact = lab.add_contact("contact")
    author, *phones = add_phones(lab, "phone", 3)
    holders = [contact, *phones]
    start_connected(lab.nodes)
    reference = save_attachment(author, CONTENT)
    set_retention(lab, contact, 1)
    time.sleep(PRUNER_DELAY_S + 2)
    stop_nodes(lab.nodes)
    # Release 0.2.0 stores no boot clock, so downtime counts only from the author's upgrade. This process ends before a pruning run.
    holder_launcher, lab.launcher = lab.launcher, new_launcher
    author.start_process(offline=True)
    time.sleep(3)
    author.stop_process()
    lab.launcher = holder_launcher
    for node in lab.nodes:
        set_clock_offset(node, 2 * DAY_S)
    start_connected(holders)
    require_condition(poll_condition(lambda: not any(map(list_attachment_roles, holders)), 60), "the holders have not pruned")

    stop_nodes(holders)
    lab.launcher = new_launcher
    start_connected(lab.nodes)
    is_pruned = poll_condition(lambda: not any(map(list_attachment_roles, lab.nodes)), 60)
    roles = {node.name: list_attachment_roles(node) for node in lab.nodes}
    summary = f"the files are {roles}, and a get returns {fetch_attachment(contact, reference, CONTENT, 3_000)}"
    require_promise(is_pruned, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_upgrade_renews_expired_attachment))

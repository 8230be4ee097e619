#!/usr/bin/env python3
"""An author is offline for the retention period, in which a holder is revoked; at its return it pins the expired attachment at another member.

Kind: promise
Trigger: ordinary fault
Promise: docs/attachments.md: retention deletes each copy that has been held for the period, and a returning holder "prunes first".
Got: All holders have pruned the attachment, and the author prunes its own 15 s after its return. By then a spare member has pinned it for a
    new period.
Cause: AttachmentSaver.checkAttachment starts an author's replacement at once. Only holders get ReplacementDelays.PRUNING_DELAY_MILLIS.
Fix: Let an author wait for its first pruning run too, if HoldingPeriods.hasStarted.
"""

from __future__ import annotations

import os
import sys
import time

from attachment_support import list_attachment_roles, save_attachment
from audit_client import DAY_S, post_text, run_authority_command, set_clock_offset
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import PRUNER_DELAY_S, add_phones, poll_condition, require_promise, run_case, set_retention, stop_nodes


def run_returning_author_renews_attachment(lab: Lab) -> str:
    """--control revokes a device that is no holder."""
    contact = lab.add_contact("contact")
    author, *holders = add_phones(lab, "phone", 3)
    start_connected(lab.nodes)
    post_text(author, CHANNEL, save_attachment(author, os.urandom(100_000)))
    spares = add_phones(lab, "spare", 2)
    start_all(spares)
    wait_until_connected(lab.nodes)
    set_retention(lab, contact, 1)
    time.sleep(PRUNER_DELAY_S + 2)

    author.stop_process()
    lost_node = spares[0] if IS_CONTROL else holders[0]
    members = [node for node in lab.nodes if node not in (author, lost_node)]
    lost_node.kill_process()
    run_authority_command(lab, contact, "device", "revoke", lost_node.id)
    stop_nodes(members)
    for node in lab.nodes:
        set_clock_offset(node, 2 * DAY_S)
    start_connected(members)
    require_condition(poll_condition(lambda: not any(map(list_attachment_roles, members)), 40), "the holders have not pruned")

    start_all([author])
    wait_until_connected([author, *members])
    require_condition(poll_condition(lambda: not list_attachment_roles(author), 60), "the author has not pruned")
    time.sleep(10)
    roles = {node.name: list_attachment_roles(node) for node in members}
    summary = f"after the author's pruning, the members have the files {roles}"
    require_promise(not any(roles.values()), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_returning_author_renews_attachment))

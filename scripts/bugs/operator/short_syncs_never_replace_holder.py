#!/usr/bin/env python3
"""A phone syncs for 10 s at a time under retention, and a holder of its photo is revoked; it never replaces that holder, and no sync completes.

Kind: hang
Trigger: ordinary fault
Promise: A7, docs/attachments.md: "under retention, an author that has just returned first prunes, for up to 30 s"; G11 ("Progress is kept").
Got: The photo is a minute old under a period of 30 days, and three laptops could pin it. Each of 4 syncs returns at its timeout with an
  unsavedCount of 1, and the photo stays `stored`. Without the period (--control), it is saved again in the first sync.
Cause: AttachmentSaver.awaitsPruning defers the replacement until a pruning run of this process. That starts after 15 s online, or in
  ShortSync.isFinal, but there only once the result is complete, which needs the replacement.
Fix: Call advancePruning once the channels are caught up, whatever the unsaved count; defer only an attachment whose period may have ended.
"""

from __future__ import annotations

import json
import os
import sys
import time

from attachment_support import get_attachment_status, save_attachment
from audit_client import run_authority_command
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import PRUNER_DELAY_S, require_promise, run_case, set_retention, stop_nodes

SESSION_COUNT = 4
SYNC_TIMEOUT_MS = 10_000


def run_scenario(lab: Lab) -> str:
    """--control sets no retention period."""
    holders = [lab.add_contact(f"holder{index}") for index in range(3)]
    author = lab.add_private_node("author")
    start_connected(lab.nodes)
    reference = save_attachment(author, os.urandom(100_000))
    if not IS_CONTROL:
        set_retention(lab, holders[0], 30)
    time.sleep(PRUNER_DELAY_S + 5)
    others = [lab.add_contact(f"laptop{index}") for index in range(3)]
    start_connected(others)
    wait_until_connected(lab.nodes)
    stop_nodes([author, *holders])
    run_authority_command(lab, others[0], "device", "revoke", "--force", holders[0].id)
    for _ in range(SESSION_COUNT):
        author.start_process(offline=True)
        sync = json.loads(author.call_api("POST", f"/v1/sync?timeout_ms={SYNC_TIMEOUT_MS}").body)
        status = get_attachment_status(author, reference)
        print(sync, status)
        author.stop_process()
    summary = f"after {SESSION_COUNT} syncs the attachment is {status['state']}, and the last sync returned {sync}"
    require_promise(status["state"] == "saved" and holders[0].id not in status["holders"], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A limited holder hands an attachment over to its author, which later limits the channel too; the author's status loses `state` and `holders`.

Kind: wrong answer
Trigger: plain use
Promise: docs/attachments.md: an own attachment's status has `state` and `holders`, and only the app or retention deletes the own copy.
Got: {"size": 1000, "storedBytes": 0}, without `state`. First seen in run_load.py, seed 461001.
Cause: PinDuties raises the role OWN to PINNED. AttachmentSaver.mustUnpin then hands over and deletes that copy, like any other holder's.
After a loss of store/state, the role no longer shows that the attachment is an own one either.
"""

from __future__ import annotations

import json
import sys
from typing import Any

from audit_client import follow_channel, get_channel_path
from cluster import CheckError, require_condition, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, add_base_nodes, start_connected
from record_support import require_promise, run_reduced_case

CONTENT = bytes(1000)
HANDOVER_TIMEOUT_S = 45  # A refused pin is retried after 30 s.


def run_handover_disowns_attachment(lab: Lab) -> str:
    """--control omits the holder's limit."""
    nodes = add_base_nodes(lab)
    holder, author = nodes[-2:]
    start_connected(nodes)
    reply = json.loads(author.call_api("POST", f"{get_channel_path(CHANNEL)}/attachments?wait=saved&timeout_ms=40000", CONTENT).body)
    require_condition(reply["state"] == "saved", f"the put has returned {reply}")

    def get_status(node: LabNode) -> dict[str, Any]:
        return dict(json.loads(node.call_api("GET", f"/v1/attachments/{reply['reference']}/status").body))

    def wait_for_deletion(node: LabNode) -> None:
        try:
            wait_for_condition(lambda: get_status(node)["storedBytes"] == 0, f"{node.name} deletes its copy", HANDOVER_TIMEOUT_S)
        except CheckError:
            print(f"{node.name} keeps its copy")

    if not IS_CONTROL:
        follow_channel(holder, CHANNEL, priority="on-demand")
        wait_for_deletion(holder)
        follow_channel(holder, CHANNEL, priority="normal")
    follow_channel(author, CHANNEL, priority="on-demand")
    wait_for_deletion(author)
    status = get_status(author)
    require_promise(status.get("state") == "saved" and status["storedBytes"] == len(CONTENT), f"the author's status is {status}")
    return f"the author's status is {status}"


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_handover_disowns_attachment))

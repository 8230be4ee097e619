#!/usr/bin/env python3
"""An attachment's holders are retired while its author is offline; the author ignores their successors' list, and replaces none of them.

Kind: loss
Trigger: ordinary fault
Promise: A1, A7, docs/attachments.md: if a holder is revoked, "the author replaces it at once", and "meanwhile the attachment is `stored`".
Got: The author has been linked to the successors, and has seen all three revoked. It has the only copy beside three spare members, and reports
    `saved` with the three erased devices. The app deletes its copy, and a get returns 504.
Cause: HolderExchange.shouldStore takes a later list only from a member of the stored one. After three handovers none of those exists.
Fix: Let an author that gets a later list from a stranger request receipts from the holders in that list.
"""

from __future__ import annotations

import os
import sys
import time

from attachment_support import delete_attachment, fetch_attachment, format_names, get_attachment_status, list_pinning_nodes, save_attachment
from audit_client import run_authority_command
from cluster import require_condition
from netlab import IS_CONTROL, Lab, get_peer_ids, start_all, start_connected, wait_until_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, stop_nodes

CONTENT = os.urandom(300_000)
REPLACEMENT_TIMEOUT_S = 60


def run_absent_author_ignores_successors(lab: Lab) -> str:
    """--control lets the author meet the last first holder before that is erased."""
    author, *holders = [lab.add_contact(name) for name in ("author", "holder0", "holder1", "holder2")]
    start_connected(lab.nodes)
    reference = save_attachment(author, CONTENT)
    author.stop_process()
    successors = [lab.add_contact(f"successor{index}") for index in range(3)]
    start_all(successors)
    wait_until_connected([*holders, *successors])
    for holder in holders:
        result = run_cli(holder, "retire", "--timeout-s", "60")
        require_condition(result.returncode == 0, f"{holder.name}: {result.stderr}")
        if IS_CONTROL and holder is holders[-1]:
            start_all([author])
            require_condition(poll_condition(lambda: holder.id in get_peer_ids(author), 30), "the author lacks a link to the holder")
            time.sleep(3)
            author.stop_process()
        holder.stop_process()
    require_condition(list_pinning_nodes(lab.nodes) == successors, "a successor lacks the attachment")

    start_all([author])
    require_condition(poll_condition(lambda: get_peer_ids(author) >= {node.id for node in successors}, 45), "the author lacks a link")
    time.sleep(10)
    stop_nodes(successors)
    spares = [lab.add_contact(f"spare{index}") for index in range(3)]
    start_all(spares)
    wait_until_connected([author, *spares], 45)
    for node in successors:
        run_authority_command(lab, author, "device", "revoke", "--force", node.id)

    poll_condition(lambda: list_pinning_nodes(lab.nodes) == spares, REPLACEMENT_TIMEOUT_S)
    status = get_attachment_status(author, reference)
    reported_holders = [node for node in lab.nodes if node.id in status["holders"]]
    summary = f"the author reports {status['state']} with {format_names(reported_holders)}; {format_names(list_pinning_nodes(lab.nodes))} have pinned it"
    if status["state"] == "saved":
        delete_attachment(author, reference)
    result = fetch_attachment(spares[0], reference, CONTENT, 10_000)
    summary += f", and after the deletion of a saved copy the get returns {result}"
    require_promise(result == "ok", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_absent_author_ignores_successors))

#!/usr/bin/env python3
"""A holder of 200 attachments returns without the file of an older one; its author, which is linked to it, still counts that copy.

Kind: wrong answer
Trigger: rare fault
Promise: A1, docs/attachments.md: a lost copy is noticed "when its device links to the author or another holder".
Got: The holder is linked to the author and to both other holders. After 90 s the author reports `saved` with it, and two members have the
    attachment. A link finds the loss with a probability of 1 in 199, so a few runs pass by chance.
Cause: HolderExchange.onLinkAdded probes the newest list and a random one. The holder still has a list that names it, but never compares its
    own lists with its files.
Fix: At a start, collect the lists that name this device without a pinned file, and send MISSING for them on each link to their members.
"""

from __future__ import annotations

import os
import sys
import time

from attachment_support import get_attachment_status, save_attachment
from cluster import require_condition
from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected
from operator_support import poll_condition, require_promise, run_case

ATTACHMENT_COUNT = 200
REPLACEMENT_TIMEOUT_S = 90


def run_lost_attachment_file_stays_counted(lab: Lab) -> str:
    """--control loses the file of the newest attachment."""
    author, *holders = [lab.add_contact(name) for name in ("author", "holder0", "holder1", "holder2")]
    start_connected(lab.nodes)
    for _ in range(ATTACHMENT_COUNT - 1 if IS_CONTROL else 0):
        save_attachment(author, os.urandom(1_000))
    earlier_paths = set(holders[0].store_directory.glob("attachments/*"))
    reference = save_attachment(author, os.urandom(1_000))
    (lost_path,) = set(holders[0].store_directory.glob("attachments/*")) - earlier_paths
    for _ in range(0 if IS_CONTROL else ATTACHMENT_COUNT - 1):
        save_attachment(author, os.urandom(1_000))
    time.sleep(2)

    holders[0].stop_process()
    lost_path.unlink()
    holders[0].start_process()
    require_condition(poll_condition(lambda: len(get_peer_ids(holders[0])) == 3, 45), "the holder lacks a link")
    is_replaced = poll_condition(lost_path.exists, REPLACEMENT_TIMEOUT_S)
    status = get_attachment_status(author, reference)
    summary = f"the holder {'has' if is_replaced else 'lacks'} its copy; the author reports {status['state']} with {len(status['holders'])} holders"
    require_promise(is_replaced, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_lost_attachment_file_stays_counted))

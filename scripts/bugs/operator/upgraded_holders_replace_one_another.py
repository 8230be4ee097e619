#!/usr/bin/env python3
"""An attachment is saved under release 0.2.0; after a partial upgrade its author and a holder are revoked, and nobody replaces that holder.

Kind: loss
Trigger: ordinary fault
Promise: docs/attachments.md: a revoked holder is replaced "by the author or by another holder".
Got: no spare member pins the attachment.
Cause: only the author knew the holders.
Fix: the upgraded author sends its holder list to each holder that it links to. Members of release 0.2.0 still serve as holders.
"""

from __future__ import annotations

import os
import sys
import time
from pathlib import Path

from attachment_support import fetch_attachment, format_names, list_pinning_nodes, save_attachment
from audit_client import run_authority_command
from netlab import IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, stop_nodes

CONTENT = os.urandom(300_000)
REPLACEMENT_TIMEOUT_S = 90


def run_upgraded_holders_replace_one_another(lab: Lab) -> str:
    """--control keeps the author."""
    new_launcher = lab.launcher
    lab.launcher = Path(os.environ["BALTIC_0_2_0"]).absolute()
    upgraded_holder = lab.add_contact("contact")
    author, old_holder, lost_holder = add_phones(lab, "phone", 3)
    start_connected(lab.nodes)
    reference = save_attachment(author, CONTENT)
    (old_spare,) = add_phones(lab, "spare", 1)
    start_all([old_spare])

    stop_nodes([author, upgraded_holder])
    lab.launcher = new_launcher
    start_all([author, upgraded_holder])
    wait_until_connected(lab.nodes)
    time.sleep(5)
    for node in [lost_holder] if IS_CONTROL else [author, lost_holder]:
        node.kill_process()
        run_authority_command(lab, upgraded_holder, "device", "revoke", "--force", node.id)

    expected_holders = [upgraded_holder, old_holder, old_spare]
    is_replaced = poll_condition(lambda: list_pinning_nodes(lab.nodes) == expected_holders, REPLACEMENT_TIMEOUT_S)
    result = fetch_attachment(old_spare, reference, CONTENT)
    summary = f"the holders are {format_names(list_pinning_nodes(lab.nodes))}, and the get returns {result}"
    require_promise(is_replaced and result == "ok", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_upgraded_holders_replace_one_another))

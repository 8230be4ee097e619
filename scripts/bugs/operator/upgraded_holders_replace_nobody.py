#!/usr/bin/env python3
"""An attachment was saved under release 0.2.0, and its author is gone; after the upgrade its holders never replace a revoked holder.

Kind: loss
Trigger: plain use
Promise: docs/attachments.md: "A holder that is revoked [...] is replaced by the author or by another holder"; CHANGELOG.md: "also without
  the author". The only documented exception is a device that still runs 0.2.0.
Got: All devices ran this build. The three holders were revoked one at a time, each at least 80 s after the last, beside three idle laptops.
  No copy was made, and the get of the saved attachment failed with 504.
Cause: A pin of release 0.2.0 has no HolderList, and only its author can create one (HolderTable.parseEntry). AttachmentSaver.needsReplacement
  ignores a pin without a list, so no placement starts.
Fix: Let a holder whose pin has no list start one placement, as for a list that names only itself.
"""

import os
import sys

from attachment_support import fetch_attachment, format_names, list_pinning_nodes, save_attachment
from audit_client import run_authority_command
from netlab import IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import get_launcher, poll_condition, require_promise, run_case, stop_nodes

REPLACEMENT_TIMEOUT_S = 80  # The last holder of a list starts its replacement after 70 s.


def run_scenario(lab: Lab) -> str:
    """--control saves the attachment with this build."""
    new_launcher = lab.launcher
    lab.launcher = new_launcher if IS_CONTROL else get_launcher("BALTIC_0_2_0")
    author, *holders = first_nodes = [lab.add_contact(name) for name in ("author", "holder0", "holder1", "holder2")]
    spares = [lab.add_contact(f"spare{index}") for index in range(4)]
    start_connected(first_nodes)
    content = os.urandom(100_000)
    reference = save_attachment(author, content)
    stop_nodes(first_nodes)
    lab.launcher = new_launcher
    start_all([*holders, *spares])
    wait_until_connected([*holders, *spares])
    for holder in holders:
        holder.stop_process()
        run_authority_command(lab, spares[0], "device", "revoke", holder.id)
        if holder is not holders[-1]:
            poll_condition(lambda: len(list_pinning_nodes(lab.nodes)) >= 3, REPLACEMENT_TIMEOUT_S)
        print(f"after the revocation of {holder.name}, the holders are {format_names(list_pinning_nodes(lab.nodes))}")
    result = fetch_attachment(spares[0], reference, content)
    require_promise(result == "ok", f"after three revocations, one at a time, the get of the saved attachment returned {result}")
    return "the holders have replaced one another"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

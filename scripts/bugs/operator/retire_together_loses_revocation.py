#!/usr/bin/env python3
"""Two linked devices have the only copies of a revocation and are retired together; both commands exit with 0, and the revocation is lost.

Kind: wrong answer
Trigger: ordinary fault
Promise: K20, and docs/operations.md: `retire` copies "everything that the device holds to three other members"; "several devices may retire at once"
Got: Both print "other members hold everything", and the revoked device keeps its links. In the control run the other devices stay online.
Cause: AccessControl.recordConfirmation accepts one peer with an equal set, even if that peer is retiring too.
Fix: Let `retire` count only peers that stay, as it does for logs.
"""

import sys

from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected, wait_until_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli, stop_nodes


def run_scenario(lab: Lab) -> str:
    contact, site_contact = (lab.add_contact(name, channels=()) for name in ("contact", "site-contact"))
    site_device, lost_device, *others = add_phones(lab, "device", 4, ())
    start_connected(lab.nodes)
    retired_nodes, remaining_nodes = [site_contact, site_device], [contact, lost_device, *others]
    if not IS_CONTROL:
        stop_nodes(remaining_nodes)
        wait_until_connected(retired_nodes)
    run_cli(site_device, "device", "revoke", "--deployment", str(lab.directory / "authority"), lost_device.id).check_returncode()
    exit_codes = [run_cli(node, "retire", "--timeout-s", "5").returncode for node in retired_nodes]
    stop_nodes([node for node, exit_code in zip(retired_nodes, exit_codes) if exit_code == 0])
    if not IS_CONTROL:
        for node in remaining_nodes:
            node.start_process()
    has_spread = poll_condition(lambda: lost_device.get_status()["revoked"], 30)
    summary = f"retire exited with codes {exit_codes}; has_spread={has_spread}, link_count={len(get_peer_ids(lost_device))}"
    require_promise(has_spread, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""Two devices without logs have the only copies of a revocation, and are retired just after their link has failed; both commands exit with 0.

Kind: wrong answer
Trigger: ordinary fault
Promise: K20, and docs/operations.md: "several devices may retire at once"
Got: The revoked device keeps its links. In the control run the link works.
Cause: AccessControl.recordConfirmation uses the peer's last Hello, which precedes the retirement of both devices.
Fix: Count a peer only after it has answered a frame that this device has sent since the start of its retirement.
"""

import sys

from cluster import map_concurrently
from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected, wait_until_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli, stop_nodes


def run_scenario(lab: Lab) -> str:
    contact, site_contact = (lab.add_contact(name, channels=()) for name in ("contact", "site-contact"))
    site_device, lost_device, *others = add_phones(lab, "device", 4, ())
    start_connected(lab.nodes)
    retired_nodes, remaining_nodes = [site_contact, site_device], [contact, lost_device, *others]
    stop_nodes(remaining_nodes)
    wait_until_connected(retired_nodes)
    run_cli(site_device, "device", "revoke", "--deployment", str(lab.directory / "authority"), lost_device.id).check_returncode()
    if not IS_CONTROL:
        for hook in ("input", "output"):
            site_contact.host.add_filter(hook, "meta l4proto udp drop")
    exit_codes = map_concurrently(lambda node: run_cli(node, "retire", "--timeout-s", "5").returncode, retired_nodes)
    stop_nodes([node for node, exit_code in zip(retired_nodes, exit_codes) if exit_code == 0])
    site_contact.host.clear_filters()
    for node in remaining_nodes:
        node.start_process()
    has_spread = poll_condition(lambda: lost_device.get_status()["revoked"], 30)
    summary = f"retire exited with codes {exit_codes}; has_spread={has_spread}, link_count={len(get_peer_ids(lost_device))}"
    require_promise(has_spread, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

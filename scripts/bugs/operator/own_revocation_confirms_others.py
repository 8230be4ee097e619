#!/usr/bin/env python3
"""A client posts a list of revocations to a revoked node, the node's own last; the API confirms them, although no member has the others.

Kind: wrong answer
Trigger: plain use
Promise: docs/http-api.md: `GET /v1/revocations/confirmation` tells "whether a neighbor has the node's revocations"
Got: {"confirmed": true}, and the lost device is still linked 10 s later. In the control run the node's own revocation is first.
Cause: AccessControl.isOwnRevocationConfirmed depends only on the last call of applyRevocation, but the route reports on the whole set.
Fix: Confirm one named revocation, or let a notice confirm nothing while the set has another revocation that no peer has reported.
"""

import json
import subprocess
import sys

from cluster import require_condition
from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli


def run_scenario(lab: Lab) -> str:
    contact = lab.add_contact("contact", channels=())
    operator_node, lost_device = add_phones(lab, "device", 2, ())
    start_connected(lab.nodes)
    command = ["device", "revoke", "--deployment", str(lab.directory / "authority")]
    run_cli(contact, *command, operator_node.id).check_returncode()
    require_condition(poll_condition(lambda: operator_node.get_status()["revoked"], 30), "the node has no notice of its revocation")
    for device in (operator_node, lost_device) if IS_CONTROL else (lost_device, operator_node):
        revocation = subprocess.run([str(lab.launcher), *command, device.id], capture_output=True, check=True).stdout
        operator_node.call_api("POST", "/v1/revocations", revocation)
    is_confirmed = json.loads(operator_node.call_api("GET", "/v1/revocations/confirmation").body)["confirmed"]
    has_spread = poll_condition(lambda: lost_device.id not in get_peer_ids(contact), 10)
    summary = f"confirmed={is_confirmed}, has_spread={has_spread}"
    require_promise(is_confirmed == has_spread, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

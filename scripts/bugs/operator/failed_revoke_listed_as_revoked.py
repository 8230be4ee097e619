#!/usr/bin/env python3
"""`device revoke` is given the node of another deployment, which refuses the revocation; `device list` then shows the device as revoked, although the revocation exists nowhere and the device keeps its links.

Kind: wrong answer
Trigger: plain use
Promise: K20, K23
Got: The command failed and printed no revocation. `device list` showed `revoked`, and the device still had its link.
Cause: DeviceCommand.revokeDevice calls Authority.revokeDevice, which marks the roster, before the submission. Any failure of the status call or of the submission has the same effect.
Fix: Mark the roster once the revocation has been submitted or printed.
"""

import json
import sys

from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli


def run_failed_revoke(lab: Lab) -> str:
    laptop = lab.add_contact("laptop")
    _, lost_phone = add_phones(lab, "phone", 2)
    start_connected(lab.nodes)
    (foreign_node,) = add_phones(lab, "foreign", 1)
    foreign_authority = str(lab.directory / "foreign-authority")
    foreign_node.data_directory = lab.directory / "foreign-data"
    foreign_node.contact_addresses = []
    lab.run_command(["deployment", "create", foreign_authority], "foreign")
    lab.run_command(["device", "enroll", "--deployment", foreign_authority, "--data", str(foreign_node.data_directory), "--class", "phone"], "foreign")
    foreign_node.start_process()
    authority = str(lab.directory / "authority")
    result = run_cli(laptop if IS_CONTROL else foreign_node, "device", "revoke", "--deployment", authority, lost_phone.id)
    devices = map(json.loads, run_cli(laptop, "device", "list", "--deployment", authority, "--json").stdout.splitlines())
    is_listed_as_revoked = any(device["id"] == lost_phone.id and device["revoked"] for device in devices)
    is_unlinked = poll_condition(lambda: not get_peer_ids(lost_phone), 10)
    summary = f"device revoke exited with code {result.returncode}; device list has revoked={is_listed_as_revoked}; the device has lost its links: {is_unlinked}"
    require_promise(is_listed_as_revoked == is_unlinked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_failed_revoke))

#!/usr/bin/env python3
"""An operator repeats `device revoke` on a node that has been revoked meanwhile; it exits with 0, although no member has the revocation.

Kind: wrong answer
Trigger: plain use
Promise: A26, K20 (`device revoke` exits with 1 unless a peer has the revocation)
Got: The first command, on the offline node, exits with 1 and says to connect it. The second exits with 0, and the contact
    still accepts the lost device. In the control run the operator's node is not revoked.
Cause: AccessControl.ownRevocationSummary covers every revocation that the device had before the notice, including those that it never sent.
Fix: Let a notice confirm only the revocation of this device.
"""

import sys
import time

from audit_client import create_private_channel, get_channel_path
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli


def run_repeated_revocation(lab: Lab) -> str:
    contact = lab.add_contact("contact")
    operator_node, lost_device, _ = add_phones(lab, "device", 3)
    start_connected(lab.nodes)
    member_path = f"{get_channel_path(create_private_channel(contact, 'hr', []))}/members/{lost_device.id}"
    command = ["device", "revoke", "--deployment", str(lab.directory / "authority")]
    operator_node.set_online(False)
    first_result = run_cli(operator_node, *command, lost_device.id)
    if not IS_CONTROL:
        run_cli(contact, *command, operator_node.id).check_returncode()
    operator_node.set_online(True)
    time.sleep(3)
    result = run_cli(operator_node, *command, lost_device.id)
    has_spread = poll_condition(lambda: b"is revoked" in contact.send_request("PUT", member_path).body, 10)
    summary = f"has_spread={has_spread}; revoke exited with code {first_result.returncode}, then {result.returncode}: {result.stderr[:80]}"
    require_promise(has_spread == (result.returncode == 0), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_repeated_revocation))

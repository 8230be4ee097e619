#!/usr/bin/env python3
"""An operator revokes a device through that device's own node; the revocation spreads, but the command says that it is not in effect.

Kind: wrong answer
Trigger: plain use
Promise: A26, K20 (a revocation applied at any connected node spreads; exit code 1 means that it has not)
Got: After 10 s the command exits with 1 and "the revocation is not yet in effect ... Connect that node", although the other members
    have it. The control run passes the revocation to another node.
Cause: Since b5603174, the confirmation is an active link whose descriptor has the same revocations. AccessControl.onMembersRevoked closes
    the link to the revoked device before it publishes that descriptor.
Fix: Count a RevocationNotice for this device as the confirmation of its own revocation.
"""

import sys

from audit_client import create_private_channel, get_channel_path
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli


def run_own_revocation(lab: Lab) -> str:
    contact = lab.add_contact("contact")
    retired, other, _ = add_phones(lab, "device", 3)
    start_connected(lab.nodes)
    member_path = f"{get_channel_path(create_private_channel(contact, 'hr', []))}/members/{retired.id}"
    result = run_cli(other if IS_CONTROL else retired, "device", "revoke", "--deployment", str(lab.directory / "authority"), retired.id)
    has_spread = poll_condition(lambda: b"is revoked" in contact.send_request("PUT", member_path).body, 5)
    summary = f"has_spread={has_spread}; revoke exited with code {result.returncode}: {result.stderr[:50]}"
    require_promise(has_spread and result.returncode == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_own_revocation))

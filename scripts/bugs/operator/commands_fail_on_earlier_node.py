#!/usr/bin/env python3
"""This build's `remove-member`, `set-administrator` and `set-retention` fail against a running node of release 0.2.0, and name no cause.

Kind: wrong answer
Trigger: plain use
Promise: CHANGELOG.md: "Devices can be upgraded one at a time"; L11: exit code 2 means invalid input.
Got: `remove-member` exits with 2 ("unknown parameter 'timeout_ms'") and removes nobody, also with `--wait stored`. `set-administrator` exits
  with 2 ("malformed appointment: 97 unexpected trailing bytes") if a member has not followed yet. An extension of retention takes effect,
  and exits with 1 ("no such path"). No message mentions the node's release, and both builds report the version 0.2.0.
Cause: ChannelCommand.removeMember always sends timeout_ms; AppointmentText appends credentials; SetRetentionCommand.requireSaved calls a new
  route. Only ApiClient.probeStatus has a fallback for release 0.2.0.
Fix: Fall back to the requests of release 0.2.0, or exit with 1 and say that the node must be upgraded.
"""

import re
import sys

from audit_client import create_private_channel, set_membership
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import get_launcher, require_promise, run_case, run_cli, set_retention


def run_scenario(lab: Lab) -> str:
    """--control runs the nodes on this build too."""
    new_launcher = lab.launcher
    lab.launcher = new_launcher if IS_CONTROL else get_launcher("BALTIC_0_2_0")
    administrator, successor, removed, absent = [lab.add_contact(name) for name in ("administrator", "successor", "removed", "absent")]
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [successor, removed])
    set_membership(administrator, channel, absent, True)
    set_retention(lab, administrator, 7)
    lab.launcher = new_launcher
    authority = ["--deployment", str(lab.directory / "authority")]
    failures = []
    for arguments in (
        ["remove-member", channel, removed.id],
        ["set-administrator", channel, successor.id, *authority],
        ["set-retention", CHANNEL, "--days", "30", *authority],
    ):
        result = run_cli(administrator, "channel", *arguments)
        if result.returncode != 0 and not (result.returncode == 1 and re.search("upgrade|release", result.stderr)):
            failures.append(f"{arguments[0]} exited with {result.returncode}: {result.stderr.splitlines()[-1]}")
    require_promise(not failures, "; ".join(failures))
    return "each command has succeeded, or has named the node's release"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

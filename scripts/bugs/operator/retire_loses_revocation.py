#!/usr/bin/env python3
"""An offline node has the only copy of a revocation; `baltic retire` exits with 0, and the revoked device keeps its links.

Kind: wrong answer
Trigger: ordinary fault
Promise: K20, A26 ("the node keeps trying"), and docs/operations.md: `retire` copies "everything that the device holds"
Got: The node has no link and no log, and prints "other members hold everything". `device list` shows the lost device as revoked,
    and it stays linked. In the control run the node is online.
Cause: StatusChecks.checkRetirement covers only the logs, and not Membership.hasPeerWithEqualRevocations.
Fix: Let `retire` also wait until other members have the node's revocations.
"""

import sys

from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli


def run_scenario(lab: Lab) -> str:
    contact = lab.add_contact("contact", channels=())
    operator_node, lost_device, *_ = add_phones(lab, "device", 4, ())
    start_connected(lab.nodes)
    operator_node.set_online(IS_CONTROL)
    run_cli(operator_node, "device", "revoke", "--deployment", str(lab.directory / "authority"), lost_device.id)
    exit_code = run_cli(operator_node, "retire", "--timeout-s", "5").returncode
    if exit_code != 0:
        operator_node.set_online(True)
        run_cli(operator_node, "retire", "--timeout-s", "60").check_returncode()
    operator_node.stop_process()
    has_spread = poll_condition(lambda: lost_device.id not in get_peer_ids(contact), 10)
    summary = f"the first retire exited with code {exit_code}; has_spread={has_spread}"
    require_promise(has_spread, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

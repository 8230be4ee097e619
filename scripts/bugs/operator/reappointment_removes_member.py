#!/usr/bin/env python3
"""An administrator hands a channel to a readmitted deputy and gets it back; `set-administrator` prints that the deputy is kept, and removes it.

Kind: wrong answer
Trigger: plain use
Promise: P9: an appointment keeps the members that it copies, and its output lists them; P2.
Got: With every device online and caught up, the second appointment lists the deputy under "members kept". Every roster then lacks it, it reports
  `awaiting_administrator`, its posts fail with 403, and it cannot read later saved posts. Release 0.2.0 keeps it.
Cause: An appointment's key is the appointee, so the reappointment replaces the first one. ChannelRoster then raises the term of that
  administrator's old Removal to `firstTerm`, the new term, which follows the deputy's. The deputy's appointee entry has no readmission
  version, so applyEarlierRemoval takes the readmission for an uncopied one.
Fix: Keep the term that a Removal was signed in, or give an appointee's entry the readmission version of the entry that it replaces.
"""

import sys

from audit_client import create_private_channel, get_progress, get_roster, post_text, set_membership, wait_for_condition
from netlab import IS_CONTROL, Lab, LabNode, start_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts


def wait_for_roster(lab: Lab, source: LabNode, channel: str) -> None:
    expected_version = get_roster(source, channel)["version"]
    wait_for_condition(lambda: all(get_roster(node, channel)["version"] == expected_version for node in lab.nodes), "the change has not spread")


def appoint_member(lab: Lab, source: LabNode, channel: str, appointee: LabNode) -> str:
    """Returns the output of `set-administrator`."""
    result = run_cli(source, "channel", "set-administrator", channel, appointee.id, "--deployment", str(lab.directory / "authority"))
    result.check_returncode()
    wait_for_roster(lab, source, channel)
    return result.stdout.strip()


def run_scenario(lab: Lab) -> str:
    """--control omits the deputy's removal and readmission."""
    creator, manager, deputy, worker = [lab.add_contact(name) for name in ("creator", "manager", "deputy", "worker")]
    start_connected(lab.nodes)
    channel = create_private_channel(creator, "hr", [manager, deputy, worker])
    post_text(worker, channel, "before")
    appoint_member(lab, creator, channel, manager)
    for is_member in () if IS_CONTROL else (False, True):
        set_membership(manager, channel, deputy, is_member)
        wait_for_roster(lab, manager, channel)
    appoint_member(lab, manager, channel, deputy)
    output = appoint_member(lab, deputy, channel, manager)
    post_text(worker, channel, "after")
    poll_condition(lambda: try_read_texts(deputy, channel) == ["before", "after"], 30)
    roster_count = sum(deputy.id in get_roster(node, channel)["members"] for node in lab.nodes)
    summary = (
        f"set-administrator {'listed' if deputy.id in output else 'omitted'} the deputy as kept; {roster_count} of 4 rosters have it,"
        f" its access is {get_progress(deputy, channel)['access']}, and it reads {try_read_texts(deputy, channel)}"
    )
    require_promise(roster_count == 4 and try_read_texts(deputy, channel) == ["before", "after"], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

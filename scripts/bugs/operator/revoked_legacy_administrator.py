#!/usr/bin/env python3
"""A device that release 0.1.0 enrolled is revoked, and `channel set-administrator --force` then appoints it with exit code 0, so that the working administrator is replaced and nobody can change the members.

Kind: wrong answer
Trigger: plain use
Promise: K12, K20, A25
Got: The command printed `the administrator is member ID`, and the previous administrator got 403 `not_administrator`. For a device of this release it exits with 2, `member ID is revoked`, also with --force.
Cause: ChannelCommand.checkEnrollment looks for the revocation in Authority.listDevices, which omits an id that has only its `.revoked` file. PrivateChannel.applyAppointment does not check the node's revocations either.
Fix: Ask DeviceRoster.isRevoked, and let the node refuse the appointment of a revoked id.
"""

import sys

from audit_client import create_private_channel, get_channel_path, run_authority_command
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import add_phones, get_launcher, require_promise, run_case, run_cli


def run_revoked_legacy_administrator(lab: Lab) -> str:
    administrator = lab.add_contact("administrator")
    (member,) = add_phones(lab, "member", 1)
    new_launcher = lab.launcher
    if not IS_CONTROL:
        lab.launcher = get_launcher("BALTIC_OLD")
    (lost_phone,) = add_phones(lab, "lost", 1)
    lab.launcher = new_launcher
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member, lost_phone])
    lost_phone.stop_process()
    run_authority_command(lab, administrator, "device", "revoke", "--force", lost_phone.id)
    arguments = ["channel", "set-administrator", "--deployment", str(lab.directory / "authority"), "--force", channel, lost_phone.id]
    result = run_cli(administrator, *arguments)
    status = administrator.send_request("DELETE", f"{get_channel_path(channel)}/members/{member.id}").status
    summary = f"the appointment of the revoked device exited with code {result.returncode}, and the previous administrator's next change got {status}"
    require_promise(result.returncode != 0 and status < 300, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_revoked_legacy_administrator))

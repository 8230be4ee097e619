#!/usr/bin/env python3
"""The authority's directory is on a read-only medium, from which release 0.1.0 enrolled and revoked; `device revoke` now fails before it signs, so the lost device stays linked.

Kind: promise
Trigger: plain use
Promise: P15, K20
Got: Exit code 1, `cannot update the roster`, also with --force; no revocation was printed or submitted. Release 0.1.0 revokes the same device with the same directory.
Cause: Authority.revokeDevice calls DeviceRoster.markRevoked first, and its failure ends the command. The roster is only a record.
Fix: Sign and submit first, and report a roster that cannot be written as a warning.
"""

import subprocess
import sys

from netlab import IS_CONTROL, Lab, get_peer_ids, start_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli


def run_read_only_authority(lab: Lab) -> str:
    laptop = lab.add_contact("laptop")
    _, lost_phone = add_phones(lab, "phone", 2)
    start_connected(lab.nodes)
    mount_point = lab.directory / "medium"
    mount_point.mkdir()
    subprocess.run(["mount", "--bind", "-o", "rw" if IS_CONTROL else "ro", str(lab.directory / "authority"), str(mount_point)], check=True)
    try:
        result = run_cli(laptop, "device", "revoke", "--deployment", str(mount_point), "--force", lost_phone.id)
    finally:
        subprocess.run(["umount", str(mount_point)], check=True)
    is_unlinked = poll_condition(lambda: not get_peer_ids(lost_phone), 10)
    summary = f"device revoke exited with code {result.returncode} ({result.stderr.strip()[:120]!r}); the device has lost its links: {is_unlinked}"
    require_promise(is_unlinked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_read_only_authority))

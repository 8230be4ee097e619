#!/usr/bin/env python3
"""An operator keeps the approval beside the pending key, in `enrollment/`; `device install --contact` then fails after it has enrolled the device, writes no contact, and cannot be repeated.

Kind: wrong answer
Trigger: plain use
Promise: K16, A25
Got: Exit code 1 with the message `baltic: DATA/enrollment`. A second call failed too, and the node started as a member without a contact and got no link.
Cause: Enrollment.installApproval deletes `enrollment/` after saveIdentity, which fails unless it is empty. DeviceCommand writes the contacts only after that, and a repeat finds no pending key. A full disk at the contacts has the same effect.
Fix: Write the contacts together with the identity, ignore a directory that is not empty, and let a repeat with the same approval succeed.
"""

import shutil
import sys

from netlab import IS_CONTROL, Lab, get_peer_ids
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli


def run_install_fails_after_enrolling(lab: Lab) -> str:
    contact = lab.add_contact("contact")
    (phone,) = add_phones(lab, "phone", 1)
    shutil.rmtree(phone.data_directory)
    request = run_cli(phone, "device", "request", "--class", "phone").stdout.strip()
    approval = run_cli(phone, "device", "approve", "--deployment", str(lab.directory / "authority"), request).stdout.strip()
    (phone.data_directory / ("" if IS_CONTROL else "enrollment") / "approval.txt").write_text(approval)
    arguments = ["device", "install", "--contact", contact.udp_address, approval]
    exit_codes = [run_cli(phone, *arguments).returncode]
    is_enrolled = (phone.data_directory / "identity").exists()
    if exit_codes[0] != 0 and not is_enrolled:
        return "device install failed and changed nothing"
    if exit_codes[0] != 0:
        exit_codes.append(run_cli(phone, *arguments).returncode)
    contact.start_process()
    phone.contact_addresses = []
    phone.start_process()
    is_linked = poll_condition(lambda: get_peer_ids(phone), 30)
    summary = f"device install exited with {exit_codes} and enrolled the device; it has a link to its contact: {is_linked}"
    require_promise(exit_codes[-1] == 0 and is_linked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_install_fails_after_enrolling))

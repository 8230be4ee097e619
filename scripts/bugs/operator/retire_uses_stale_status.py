#!/usr/bin/env python3
"""An application posts while `baltic retire` waits for a link; the command exits with 0, although that post is not saved.

Kind: wrong answer
Trigger: ordinary fault
Promise: P22, and docs/operations.md: after exit code 0, three other members hold "everything that the device holds"
Got: The command prints "other members hold everything" seconds after the post, with unsavedCount=1 and one other member online.
    In the control run the post precedes the command.
Cause: Since fc9b6cb1, RetireCommand reads the status, then waits up to 10 s for the confirmation of the revocations, and reports on the old status.
Fix: Read the status again after the confirmation.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from audit_client import follow_channel, get_progress, post_text
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import add_phones, require_promise, run_case, run_cli


def run_scenario(lab: Lab) -> str:
    contact = lab.add_contact("contact", channels=())
    retired, lost_device = add_phones(lab, "device", 2, ())
    start_connected(lab.nodes)
    run_cli(retired, "device", "revoke", "--deployment", str(lab.directory / "authority"), lost_device.id).check_returncode()
    follow_channel(retired, "crew")
    contact.stop_process()
    if IS_CONTROL:
        post_text(retired, "crew", "report", wait="stored")
    with ThreadPoolExecutor() as executor:
        command = executor.submit(run_cli, retired, "retire", "--timeout-s", "15")
        time.sleep(3)
        if command.done():
            return f"retire exited with code {command.result().returncode} before the post"
        if not IS_CONTROL:
            post_text(retired, "crew", "report", wait="stored")
        contact.start_process()
        exit_code = command.result().returncode
    unsaved_count = get_progress(retired, "crew")["unsavedCount"]
    summary = f"retire exited with code {exit_code}; unsavedCount={unsaved_count}"
    require_promise(exit_code != 0 or unsaved_count == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

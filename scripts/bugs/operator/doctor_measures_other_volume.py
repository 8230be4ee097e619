#!/usr/bin/env python3
"""`store/` is a volume of its own, which is full; `doctor` reports the free space of another file system, and calls the node healthy while every post fails with 507.

Kind: wrong answer
Trigger: ordinary fault
Promise: P19
Got: Exit code 0 and `ok disk 78957 MiB free`, with 0 bytes free in `store/`; the next post got 507.
Cause: DirectoryChecks.checkDirectory measures the file system of the data directory, and checkStoreAccess creates only an empty file, which needs no block.
Fix: Measure the file systems of both `store/` and `identity/`, and report the smaller free space.
"""

import json
import shutil
import sys

from audit_client import get_channel_path, post_text
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import add_phones, fill_volume, require_promise, run_case, run_cli


def run_doctor_measures_other_volume(lab: Lab) -> str:
    laptop = lab.add_contact("laptop")
    add_phones(lab, "phone", 3)
    original_directory = laptop.data_directory
    mount_point = lab.move_to_tmpfs(laptop, 32)
    if not IS_CONTROL:
        shutil.move(laptop.data_directory, original_directory)
        (mount_point / "store").mkdir(mode=0o700)
        (original_directory / "store").symlink_to(mount_point / "store")
        laptop.data_directory = original_directory
    start_connected(lab.nodes)
    post_text(laptop, CHANNEL, "before")
    fill_volume(mount_point)
    result = run_cli(laptop, "doctor", "--json")
    (check,) = [check for check in json.loads(result.stdout)["checks"] if check["check"] == "disk"]
    status = laptop.send_request("POST", f"{get_channel_path(CHANNEL)}/messages", bytes(20_000)).status
    require_condition(status == 507, f"a post on the full volume got {status}")
    summary = f"doctor exited with code {result.returncode} and reported `{check['level']} disk {check['message']}`; the next post got {status}"
    require_promise(check["level"] == "error", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_doctor_measures_other_volume))

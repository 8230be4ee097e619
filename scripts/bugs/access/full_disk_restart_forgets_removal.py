#!/usr/bin/env python3
"""A member receives a removal and a revocation on a full disk, and restarts; it lists both devices as members again.

Kind: secrecy
Trigger: rare fault
Promise: K20, K21
Got: After the restart, the offline member's roster has the removed and the revoked device, so its next key is granted to them.
Cause: PendingStateWrites and RevocationSet keep what the disk refuses only in memory.
Fix: Overwrite a preallocated file.
"""

import sys
import time

from access_support import add_devices, fill_volume, require_promise, run_bug, run_with_authority, wait_for_texts
from audit_client import create_private_channel, get_roster, post_text, set_membership, wait_for_condition
from netlab import IS_CONTROL, Lab, start_connected

REFILL_COUNT = 30
COPY_DELAY_S = 3


def run_full_disk_restart_forgets_removal(lab: Lab) -> str:
    """--control leaves the disk free."""
    _, administrator, author, removed, revoked = add_devices(lab, "contact", "administrator", "author", "removed", "revoked")
    mount_point = lab.move_to_tmpfs(author, 16)
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [author, removed, revoked])
    post_text(administrator, channel, "first")
    wait_for_texts(author, channel, ["first"])
    for index in range(REFILL_COUNT):  # Uses up the store's reserve, and the last block of each file.
        if not IS_CONTROL:
            fill_volume(mount_point).rename(mount_point / f"filler-{index}")
        set_membership(administrator, channel, revoked, True)
        time.sleep(0.2)
    set_membership(administrator, channel, removed, False)
    run_with_authority(lab, administrator, "device", "revoke", revoked.id)
    excluded_ids = {removed.id, revoked.id}
    wait_for_condition(lambda: excluded_ids.isdisjoint(get_roster(author, channel)["members"]), "the changes have not spread")
    time.sleep(COPY_DELAY_S)
    author.kill_process()

    author.start_process(offline=True)
    members = get_roster(author, channel)["members"]
    summary = f"the restarted member lists the removed device: {removed.id in members}; the revoked one: {revoked.id in members}"
    require_promise(excluded_ids.isdisjoint(members), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_full_disk_restart_forgets_removal))

#!/usr/bin/env python3
"""An administrator restores a backup of store/; a member that it had readmitted is removed again, and reads no later saved post.

Kind: wrong answer
Trigger: ordinary fault
Promise: K4, K5, K2
Got: The administrator removes a member while offline, is backed up, connects, and adds the member again, which every device
    confirms. After the restore, and without any command, every roster has the member as removed. Its stream lacks the next
    saved post, with access=removed. c5910364 keeps the addition.
Cause: OwnRosterChanges stores `uncompared-removal-ID` in store/ until a comparison, so a backup that is taken offline has it.
    After the restore, PrivateChannel.repeatReplacedChanges takes the later addition for a statement from before a restore,
    and signs the removal again with a new version, although identity/private-channels has that same addition.
Fix: Keep the pending removals in identity/, or drop one whose contrary statement is in this device's own roster file.
"""

import sys

from access_support import add_devices, describe_channel, poll_condition, require_promise, run_bug, wait_for_texts, wait_until_confirmed
from audit_client import create_private_channel, get_roster, post_text, read_texts, set_membership, wait_for_count, wait_until_current
from netlab import IS_CONTROL, Lab, start_connected


def run_restored_backup_repeats_removal(lab: Lab) -> str:
    _, administrator, member, other = add_devices(lab, "contact", "administrator", "member", "other")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member, other])
    wait_until_confirmed(administrator, channel, [member, other])
    post_text(administrator, channel, "first")
    # The control run removes the member while it is connected.
    wait_until_current(administrator, channel)
    administrator.set_online(IS_CONTROL)
    set_membership(administrator, channel, member, False)
    administrator.stop_process()
    backup = administrator.copy_store()

    administrator.start_process()
    administrator.set_online(True)
    wait_until_current(administrator, channel)
    set_membership(administrator, channel, member, True)
    post_text(administrator, channel, "readmitted")
    wait_for_texts(member, channel, ["first", "readmitted"])

    administrator.stop_process()
    administrator.restore_store(backup)
    administrator.start_process()
    administrator.set_online(True)
    wait_for_count(administrator, channel, 2)
    post_text(administrator, channel, "restored")
    wait_for_count(member, channel, 3)
    is_delivered = poll_condition(lambda: "restored" in read_texts(member, channel), 20)
    is_member = member.id in get_roster(other, channel)["members"]
    summary = f"is_member={is_member}; the member reads {read_texts(member, channel)}, {describe_channel(member, channel)}"
    require_promise(is_member and is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_restored_backup_repeats_removal))

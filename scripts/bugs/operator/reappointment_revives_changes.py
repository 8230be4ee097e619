#!/usr/bin/env python3
"""An administrator whose clock is an hour ahead adds a member offline and is replaced; its successor adds and removes that member. When the first is appointed again, the removed member is a member again, and reads what was posted after its removal.

Kind: secrecy
Trigger: ordinary fault
Promise: K6, K12, O26
Got: `set-administrator` printed the kept members without the removed one, on a node that had every statement. The removed member then read the post made after its removal.
Cause: Appointments.signAppointment takes max(roster.version + 1, the wall clock), and ChannelRoster.getVersion omits the statements of replaced administrators. The appointee's old statement has a version above the new term, so it counts as a change of that term.
Fix: Let the appointment's version exceed the appointee's known statements, or bind each member statement to its term.
"""

import sys

from audit_client import (
    create_private_channel, follow_channel, get_roster, post_text, run_authority_command, set_clock_offset, set_membership,
    wait_for_condition, wait_until_current,
)
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, try_read_texts

CLOCK_LEAD_S = 3600


def run_reappointment_revives_changes(lab: Lab) -> str:
    successor = lab.add_contact("successor", channels=())
    first, contractor, _ = add_phones(lab, "phone", 3, ())
    start_connected(lab.nodes)
    channel = create_private_channel(first, "hr", [successor])
    post_text(first, channel, "welcome")
    first.stop_process()
    set_clock_offset(first, 0 if IS_CONTROL else CLOCK_LEAD_S)
    first.start_process()
    first.set_online(False)
    set_membership(first, channel, contractor, True)
    first.stop_process()

    run_authority_command(lab, successor, "channel", "set-administrator", channel, successor.id)
    set_membership(successor, channel, contractor, True)
    follow_channel(contractor, channel)
    wait_for_condition(lambda: try_read_texts(contractor, channel) == ["welcome"], "the contractor cannot read")
    set_clock_offset(first, 0)
    first.start_process()
    wait_until_connected(lab.nodes)
    wait_for_condition(lambda: get_roster(first, channel)["administrator"] == successor.id, "the appointment has not arrived")
    set_membership(successor, channel, contractor, False)
    post_text(successor, channel, "secret")
    wait_for_condition(lambda: "secret" in try_read_texts(first, channel), "the first administrator cannot read")
    wait_until_current(successor, channel)

    run_authority_command(lab, successor, "channel", "set-administrator", channel, first.id)
    has_read_secret = poll_condition(lambda: "secret" in try_read_texts(contractor, channel), 15)
    is_member = contractor.id in get_roster(successor, channel)["members"]
    summary = f"after the second appointment the removed device is a member: {is_member}; it reads {try_read_texts(contractor, channel)}"
    require_promise(not is_member and not has_read_secret, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_reappointment_revives_changes))

#!/usr/bin/env python3
"""The only member with a private channel's key has unfollowed it and then loses `store/`; it grants the key to no member, although
identity/private-channels has it, and `retire` exits with 0, which loses the saved post.

Kind: loss
Trigger: ordinary fault
Promise: K2, K9 (streams wait "until a member with the key is online. It need not follow any more"), and docs/operations.md on `retire`
Got: The reader stays at awaiting_key for 45 s with the administrator online; `retire` then exits with 0. The control run keeps the store.
Cause, by reading: ChannelTable.restoreChannels archives only the logs in store/. A channel that is only in RosterFiles is never opened
    or advertised, and ChannelTable.listUnconfirmedLogs omits it.
Fix: At a start, archive each channel that has a roster file, and restore its statements.
"""

import sys

from audit_client import (
    add_without_credential, create_private_channel,
    follow_channel, get_channel_path, get_progress, get_roster, post_text, wait_for_condition,
)
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts

GRANT_TIMEOUT_S = 45


def run_scenario(lab: Lab) -> str:
    carrier, *_ = [lab.add_contact(f"laptop{index}", channels=()) for index in range(3)]
    administrator = lab.add_private_node("administrator", channels=())
    start_connected(lab.nodes)
    reader = lab.add_private_node("reader", channels=())
    reader.host.add_filter("output", 'oifname != "lo" drop')  # No device has its credential, so it gets no grant.
    reader.start_process()
    channel = create_private_channel(administrator, "leads", [])
    follow_channel(carrier, channel)
    post_text(administrator, channel, "first")
    add_without_credential(lab, administrator, channel, reader)
    wait_for_condition(lambda: reader.id in get_roster(carrier, channel)["members"], "the addition has not spread")
    administrator.call_api("DELETE", get_channel_path(channel))
    administrator.stop_process()
    if not IS_CONTROL:
        administrator.erase_store()
    administrator.start_process()

    reader.host.clear_filters()
    follow_channel(reader, channel)
    wait_until_connected(lab.nodes)
    is_granted = poll_condition(lambda: try_read_texts(reader, channel), GRANT_TIMEOUT_S)
    exit_code = run_cli(administrator, "retire", "--timeout-s", "20").returncode
    if exit_code == 0:
        administrator.stop_process()
    is_delivered = poll_condition(lambda: try_read_texts(reader, channel), 15)
    summary = (
        f"is_granted={is_granted} with the administrator online; retire exited with {exit_code};"
        f" is_delivered={is_delivered}, access={get_progress(reader, channel)['access']}"
    )
    require_promise(is_granted and is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

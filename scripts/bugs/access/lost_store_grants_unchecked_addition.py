#!/usr/bin/env python3
"""An offline administrator that has been replaced adds a former member and loses store/; that device reads a post from after its removal.

Kind: secrecy
Trigger: ordinary fault
Promise: K4, K6, docs/private-channels.md (the administrator grants no key to an added device before a roster check)
Got: The device is in no roster, and reads ['secret']. The control run keeps store/.
Cause: UncheckedAdditions keeps its marker only in store/, while identity/private-channels/ restores the addition and the keys.
    The next process signs the grant at once, and sends it in the comparison that brings the appointment.
Fix: Treat each addition that only the roster file has restored as unchecked.
"""

import sys

from access_support import (
    add_devices, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, run_with_authority, wait_until_confirmed,
)
from audit_client import create_private_channel, post_text, read_history, set_membership, wait_for_count
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_connected

LEAK_TIMEOUT_S = 20


def run_lost_store_grants_unchecked_addition(lab: Lab) -> str:
    _, administrator, successor, former = add_devices(lab, "contact", "administrator", "successor", "former")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [successor, former])
    wait_until_confirmed(administrator, channel, [successor, former])
    set_membership(administrator, channel, former, False)
    post_text(administrator, channel, "secret")
    wait_for_count(former, channel, 1)
    administrator.set_online(False)
    result = run_with_authority(lab, successor, "channel", "set-administrator", channel, successor.id)
    require_condition(result.returncode == 0, f"set-administrator exited with code {result.returncode}: {result.stdout}")
    set_membership(administrator, channel, former, True)
    administrator.stop_process()
    if not IS_CONTROL:
        administrator.erase_store()
    administrator.start_process()
    connect_nodes(lab.nodes)

    has_leaked = poll_condition(lambda: read_history(former, channel), LEAK_TIMEOUT_S)
    summary = f"the device reads {[message['text'] for message in read_history(former, channel)]}, {describe_channel(former, channel)}"
    require_promise(not has_leaked, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_lost_store_grants_unchecked_addition))

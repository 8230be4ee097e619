#!/usr/bin/env python3
"""An application reads a private channel's history again on onPreviewChanged and onCaughtUpChanged, as documented, and a new member's page stays empty because the key arrives after the last event.

Kind: promise
Trigger: plain use
Promise: A22, O17; docs/library.md, "Read again on onPreviewChanged and onCaughtUpChanged"
Got: 15 s after readHistory has begun to return all 5 messages, the application's page, read on the last event, has none. In an open channel it has all 5.
Cause: A new member's key is granted only after its public key has spread, up to 2.5 s after caughtUp, or whenever a member comes online. PrivateReader.onKeyRingChanged wakes only subscriptions, and NodeListener has no event for a change of access or keys.
Fix: Dispatch onPreviewChanged, or a new event, when the key ring or the access of a channel changes.
"""

from __future__ import annotations

import json
import sys
import time

from clients_support import (
    CHANNEL,
    IS_CONTROL,
    JavaProgram,
    enroll_device,
    get_channel_path,
    post_lines,
    require_promise,
    run_case,
    run_cli,
    wait_for_condition,
)
from cluster import Cluster

MESSAGE_COUNT = 5
EVENT_TIMEOUT_S = 15


def read_counts(program: JavaProgram) -> tuple[int, int]:
    """Returns the message counts of the application's page and of a new page."""
    program.send_command()
    return int(program.read_value("keptCount")), int(program.read_value("newCount"))


def run_scenario(cluster: Cluster) -> str:
    contact, administrator, other_member, _ = cluster.start_nodes([[CHANNEL]] * 4)
    device = enroll_device(cluster)
    device.start_process(offline=True)
    device.stop_process()
    channel = CHANNEL
    if not IS_CONTROL:
        channel = json.loads(administrator.call_api("PUT", "/v1/private-channels/hr").body)["channel"]
        administrator.call_api("PUT", f"{get_channel_path(channel)}/members/{other_member.id}")
        other_member.call_api("PUT", get_channel_path(channel))
        # An appointment lists the device without its credential, so no grant comes with the log.
        options = ["--deployment", str(cluster.directory / "authority"), "--force"]
        run_cli(administrator, "channel", "set-administrator", *options, channel, device.id, check=True)
    post_lines(administrator, [f"note {index}" for index in range(MESSAGE_COUNT)], channel)
    # The member joins while the devices with the key are offline, and fetches from the replicas.
    other_member.set_online(False)
    administrator.set_online(False)
    program = JavaProgram(cluster, "HistoryView", device.data_directory, contact.udp_address, channel)
    time.sleep(10)
    administrator.set_online(True)
    wait_for_condition(lambda: read_counts(program)[1] == MESSAGE_COUNT, "readHistory lacks messages")
    time.sleep(EVENT_TIMEOUT_S)
    kept_count, new_count = read_counts(program)
    summary = f"the page that was read on the last event has {kept_count} messages, and a new page has {new_count}"
    require_promise(kept_count == new_count, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

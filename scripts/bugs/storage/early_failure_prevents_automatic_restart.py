#!/usr/bin/env python3
"""Nodes that carry a private channel start on a read-only file system; after its repair some stay read-only, and never restart by themselves.

Kind: hang
Trigger: rare fault
Promise: B2; docs/storage.md: "read-only until a restart, which `baltic node run` makes by itself once the fault has ended"
Got: 60 s after the remount, 3 of 4 connected nodes lack a message, refuse posts with 500, and have logged no restart.
Cause: NodeRunCommand.runNode decides once, from the text of recentFailure in the first status. StoreMonitor.createStatus returns the
  read-only reason only if no other failure is recent, and on a read-only disk the start races with failing writes, such as that of a roster's copy in identity/.
Fix: Ask the store whether it is read-only, instead of parsing recentFailure.
"""

import subprocess
import sys

from audit_client import create_private_channel, get_channel_path, get_progress, post_text, wait_for_count
from cluster import CheckError, map_concurrently
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, add_base_nodes, start_connected, wait_until_connected
from storage_support import poll_until, require_promise, run_script, stop_nodes

DEVICE_COUNT = 4
TIMEOUT_S = 60


def has_second_message(device: LabNode) -> bool:
    try:
        return get_progress(device, CHANNEL)["messageCount"] == 2
    except CheckError:
        return False  # The node is restarting.


def run_early_failure_prevents_automatic_restart(lab: Lab) -> str:
    """--control omits the private channel."""
    author, *devices = add_base_nodes(lab, DEVICE_COUNT)
    volumes = [lab.move_to_tmpfs(device, 64) for device in devices]
    start_connected(lab.nodes)
    post_text(author, CHANNEL, "first")
    for device in devices:
        wait_for_count(device, CHANNEL, 1)
    if not IS_CONTROL:
        channel = create_private_channel(author, "hr", devices)
        post_text(author, channel, "private")
        for device in devices:
            wait_for_count(device, channel, 1)
    stop_nodes(devices)
    for volume in volumes:
        subprocess.run(["mount", "-o", "remount,ro", str(volume)], check=True)
    map_concurrently(LabNode.start_process, devices)
    wait_until_connected(lab.nodes)
    for device, volume in zip(devices, volumes):
        # `ip netns exec` gives each node its own mount namespace.
        subprocess.run(["nsenter", "--target", str(device.get_process().pid), "--mount", "mount", "-o", "remount,rw", str(volume)], check=True)
    post_text(author, CHANNEL, "second", wait="stored")
    is_current = poll_until(lambda: all(map(has_second_message, devices)), TIMEOUT_S)
    restart_count = sum("restarting the node" in device.log_path.read_text() for device in devices)
    statuses = [device.send_request("POST", f"{get_channel_path(CHANNEL)}/messages?wait=stored", b"own").status for device in devices]
    summary = f"{restart_count} of {DEVICE_COUNT} nodes have restarted, and posts get {statuses}"
    require_promise(is_current, f"{summary}, {TIMEOUT_S} s after the repair")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_early_failure_prevents_automatic_restart))

#!/usr/bin/env python3
"""An application reads two channels with first.readNext().acceptEither(second.readNext(), callback).join(), and never receives the first channel's messages that arrive while the callback handles the second's.

Kind: loss
Trigger: plain use
Promise: B16, A12, A19 ("a slow reader ... misses nothing")
Got: All 5 messages of the first channel are missing, without an error (2 runs). With anyOf (the control), all 10 arrive once.
Cause: BatchRead.isBatchTaken counts every stage that is not abandoned, and removeEndedStages removes only a stage that is complete
    before the read. A stage of acceptEither or applyToEither whose callback is running with the other read's list is incomplete.
Fix: Override the *Either methods so that their stages take nothing, or count a stage as a taker only once the list is accessed.
"""

from __future__ import annotations

import sys
import time

from clients_support import CHANNEL, JavaProgram, enroll_device, post_lines, require_promise, run_case
from cluster import Cluster

ROUND_COUNT = 5


def check_received(cluster: Cluster, case_name: str, channels: list[str]) -> str:
    """Runs case_name of EitherReads while another member posts to each of channels in turn."""
    contact, *_ = cluster.start_nodes([[CHANNEL, "yard"]] * 4)
    program = JavaProgram(cluster, "EitherReads", enroll_device(cluster).data_directory, contact.udp_address, case_name)
    program.read_value("ready")
    time.sleep(3)
    for _ in range(ROUND_COUNT):
        for channel in channels:
            post_lines(contact, ["reading"], channel)
            time.sleep(0.1)
        time.sleep(1)
    time.sleep(5)
    program.send_command()
    received = program.read_value("received").split()
    expected = sorted(f"{channel}/{index + 1}" for channel in channels for index in range(ROUND_COUNT))
    summary = f"the application has received {received}, expected {expected}"
    require_promise(sorted(received) == expected, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_received(cluster, "either", ["yard", CHANNEL])))

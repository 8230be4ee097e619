#!/usr/bin/env python3
"""Release 0.2.0 signs a policy with a fast clock; a second copy of the authority later turns retention off, and loses.

Kind: loss
Trigger: ordinary fault
Promise: R1, R2, B14
Got: Three days after `set-retention --days 0` had exited with 0, every follower had deleted the saved messages.
Cause: The policy with the higher version applied, and neither the node nor that copy of the authority knew the future version.
Fix: A policy's period applies until another policy names it, unless a longer one applies.
"""

import os
import shutil
import subprocess
import sys
import time

from audit_client import read_texts, set_clock_offset, wait_for_condition
from netlab import CHANNEL, IS_CONTROL
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, get_floor, post_texts, require_precondition, require_promise, run_script,
    start_members, stop_members, wait_for_floor, wait_for_texts,
)

CLOCK_LEAD_S = 3600


def run_scenario(lab) -> str:
    """--control signs the first policy with a correct clock."""
    office = add_members(lab, "office0", "office1")
    site = add_members(lab, "site0", "site1", "site2", "site3")
    start_members(lab, *lab.nodes)
    texts = create_texts("report")
    post_texts(office[0], texts)
    wait_for_texts(lab.nodes, texts)
    authority, authority_copy = lab.directory / "authority", lab.directory / "authority-copy"
    shutil.copytree(authority, authority_copy)
    command = ["channel", "set-retention", CHANNEL, "--deployment"]

    stop_members(*site)
    set_clock_offset(office[0], 0 if IS_CONTROL else CLOCK_LEAD_S)
    old_cli = ["ip", "netns", "exec", office[0].host.namespace, *office[0].command_prefix, os.environ["BALTIC_0_2_0"]]
    subprocess.run([*old_cli, *command, authority, "--days", "1", "--data", office[0].data_directory], check=True, timeout=120)
    stop_members(*office)
    start_members(lab, *site)
    result = site[0].run_cli(*command, str(authority_copy), "--days", "0")
    require_precondition(result.returncode == 0, f"set-retention failed: {result.stdout!r}")

    advance_clocks(lab, 0)
    start_members(lab, *office)
    wait_for_condition(lambda: len({get_floor(node)["retentionVersion"] for node in lab.nodes}) == 1, "the policies have not spread", 45)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*lab.nodes)
    advance_clocks(lab, 3)
    start_members(lab, *lab.nodes)
    time.sleep(PRUNER_DELAY_S + 5)
    floors = [get_floor(node) for node in lab.nodes]
    summary = f"3 days after the end of retention the followers have (days, floor) {[(f['retentionDays'], f['floorOffset']) for f in floors]}"
    require_promise(not any(floor["retentionDays"] or floor["floorOffset"] for floor in floors), summary)
    require_promise(all(read_texts(node, CHANNEL) == texts for node in lab.nodes), summary)

    # The first copy of the authority learns of the other policy from the node.
    result = office[0].run_cli(*command, str(authority), "--days", "2")
    require_promise(result.returncode == 0, f"set-retention failed: {result.stdout!r}")
    wait_for_floor(lab.nodes, len(texts))
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

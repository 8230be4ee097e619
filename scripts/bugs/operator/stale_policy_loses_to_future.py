#!/usr/bin/env python3
"""The authority signs a retention policy while its clock is an hour ahead, and later turns retention off through a follower that has missed that policy; the command exits with 0, the older policy wins, and every member deletes the saved messages.

Kind: loss
Trigger: ordinary fault
Promise: R1, R2, B14, O26
Got: `set-retention --days 0` printed `retention of crew: off` on a linked, caught-up follower. Three days later all four followers had retentionDays=1 and none of the 5 saved messages.
Cause: SetRetentionCommand takes max(the node's version + 1, the wall clock) as the version, and the authority's directory does not record the versions that it has signed. StatementSet keeps the higher version without telling anybody.
Fix: Record the last signed version of each channel in the authority's directory, and exceed it too.
"""

import subprocess
import sys
import time

from audit_client import DAY_S, post_text, set_clock_offset, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import (
    PRUNER_DELAY_S, add_phones, get_floor, require_promise, run_case, run_cli, stop_nodes, try_read_texts,
)

CLOCK_LEAD_S = 3600


def run_stale_policy_loses_to_future(lab: Lab) -> str:
    office = [lab.add_contact("office"), *add_phones(lab, "phone", 1)]
    site = [lab.add_contact("site"), *add_phones(lab, "crew", 1)]
    start_connected(lab.nodes)
    texts = [f"report-{index}" for index in range(5)]
    for text in texts:
        post_text(office[0], CHANNEL, text)
    authority_arguments = ["channel", "set-retention", "--deployment", str(lab.directory / "authority"), CHANNEL]

    for node in site:
        node.set_online(False)
    set_clock_offset(office[0], 0 if IS_CONTROL else CLOCK_LEAD_S)
    command = ["ip", "netns", "exec", office[0].host.namespace, *office[0].command_prefix, str(lab.launcher), *authority_arguments]
    subprocess.run([*command, "--days", "1", "--data", str(office[0].data_directory)], check=True, timeout=120)
    wait_for_condition(lambda: get_floor(office[1])["retentionDays"] == 1, "the first policy has not spread")
    time.sleep(PRUNER_DELAY_S)

    stop_nodes(office)
    for node in site:
        node.set_online(True)
    wait_until_connected(site)
    wait_until_current(site[0], CHANNEL)
    result = run_cli(site[0], *authority_arguments, "--days", "0")
    # The site may have too few holders for exit code 0. A policy that has spread must still win.
    if result.returncode != 0 and "still deletes by the earlier period" not in result.stderr:
        return f"the second command exited with code {result.returncode}"
    wait_for_condition(lambda: get_floor(site[1])["retentionVersion"], "the second policy has not spread")
    time.sleep(PRUNER_DELAY_S)

    stop_nodes(site)
    for node in lab.nodes:
        set_clock_offset(node, 0)
    start_connected(lab.nodes)
    time.sleep(PRUNER_DELAY_S)
    stop_nodes(lab.nodes)
    for node in lab.nodes:
        set_clock_offset(node, 3 * DAY_S)
    start_connected(lab.nodes)
    time.sleep(PRUNER_DELAY_S + 5)
    held_counts = [len(try_read_texts(node)) for node in lab.nodes]
    summary = (
        f"3 days after {result.stdout.strip()!r} with exit code {result.returncode}, the followers have"
        f" retentionDays={[get_floor(node)['retentionDays'] for node in lab.nodes]} and {held_counts} of {len(texts)} saved messages"
    )
    require_promise(all(count == len(texts) for count in held_counts), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_stale_policy_loses_to_future))

#!/usr/bin/env python3
"""The authority appoints an administrator while its clock is an hour ahead, and later appoints another through a member that has missed the first appointment; the command exits with 0, and the older appointment silently wins.

Kind: wrong answer
Trigger: ordinary fault
Promise: K12, O26
Got: The second `set-administrator` exited with 0 on a linked, caught-up member. Once all were online, every member named the first appointee.
Cause: Appointments.signAppointment takes max(the node's version + 1, the wall clock), and the authority's directory does not record the versions that it has signed. ChannelRoster uses the appointment with the highest version.
Fix: As for stale_policy_loses_to_future: record the last signed version of each channel in the authority's directory, and exceed it too.
"""

import subprocess
import sys
import time

from audit_client import create_private_channel, get_roster, set_clock_offset, wait_for_condition, wait_until_current
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import add_phones, require_promise, run_case, run_cli, stop_nodes

CLOCK_LEAD_S = 3600
SPREAD_DELAY_S = 10


def run_stale_appointment_loses_to_future(lab: Lab) -> str:
    creator, first = office = [lab.add_contact("office", channels=()), *add_phones(lab, "phone", 1, ())]
    second, _ = site = [lab.add_contact("site", channels=()), *add_phones(lab, "crew", 1, ())]
    start_connected(lab.nodes)
    channel = create_private_channel(creator, "hr", [first, *site])
    wait_for_condition(lambda: len(get_roster(second, channel)["members"]) == len(lab.nodes), "the roster has not spread")
    arguments = ["channel", "set-administrator", "--deployment", str(lab.directory / "authority"), channel]

    stop_nodes(site)
    set_clock_offset(creator, 0 if IS_CONTROL else CLOCK_LEAD_S)
    command = ["ip", "netns", "exec", creator.host.namespace, *creator.command_prefix, str(lab.launcher), *arguments]
    subprocess.run([*command, first.id, "--data", str(creator.data_directory)], check=True, timeout=120)
    creator.command_prefix = []
    wait_for_condition(lambda: get_roster(first, channel)["administrator"] == first.id, "the first appointment has not spread")
    stop_nodes(office)

    start_connected(site)
    wait_until_current(second, channel)
    result = run_cli(second, *arguments, second.id)
    if result.returncode != 0:
        return f"the second appointment exited with code {result.returncode}"
    start_connected(office)
    wait_until_connected(lab.nodes)
    time.sleep(SPREAD_DELAY_S)
    names = {node.id: node.name for node in lab.nodes}
    administrators = [names[get_roster(node, channel)["administrator"]] for node in lab.nodes]
    summary = f"the appointment of {second.name} exited with code 0, and the members name the administrators {administrators}"
    require_promise(set(administrators) == {second.name}, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_stale_appointment_loses_to_future))

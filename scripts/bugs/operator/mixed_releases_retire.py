#!/usr/bin/env python3
"""Half of a fleet runs release 0.2.0, and half this build; each half saves on the other, catches up from it and retires to it.

Kind: loss
Trigger: plain use
Promise: S1, U4, in a fleet during its upgrade.
Got: No bug. This script guards the changes to the protocol since that release. In the control run all members run this build.
"""

import os
import sys
from collections.abc import Sequence
from pathlib import Path

from attachment_requests import fetch_attachment, save_attachment
from audit_client import add_laptop, follow_channel, get_progress, post_text, read_texts
from netlab import IS_CONTROL, Lab, LabNode, wait_until_connected
from operator_support import get_launcher, poll_condition, require_promise, run_case, run_cli, stop_nodes


def start_nodes(lab: Lab, launcher: Path, nodes: Sequence[LabNode]) -> None:
    lab.launcher = launcher
    for node in nodes:
        node.start_process()
    wait_until_connected([node for node in lab.nodes if node.process is not None])


def require_texts(reader: LabNode, channel: str, expected_texts: Sequence[str]) -> None:
    poll_condition(lambda: get_progress(reader, channel)["caughtUp"] and read_texts(reader, channel) == expected_texts, 60)
    texts = read_texts(reader, channel)
    require_promise(texts == expected_texts, f"{reader.name} has {len(texts)} of {len(expected_texts)} posts in {channel}")
    require_promise(get_progress(reader, channel)["caughtUp"], f"{reader.name} is not current in {channel}")


def check_direction(lab: Lab, name: str, source_launcher: Path, target_launcher: Path) -> None:
    """Three members of one build are the only holders for an author of the other, and then retire to three of the author's build."""
    author = lab.add_contact(f"{name}-author", channels=[name])
    holders = [lab.add_contact(f"{name}-holder{index}", channels=[]) for index in range(3)]
    successors = [add_laptop(lab, f"{name}-successor{index}") for index in range(3)]
    reader = add_laptop(lab, f"{name}-reader", [name])
    for node in (author, *holders, *successors, reader):
        node.contact_addresses = [contact.udp_address for contact in (author, *holders) if contact is not node]
    start_nodes(lab, target_launcher, holders)
    start_nodes(lab, source_launcher, [author])
    texts = [f"{name}-{index}" for index in range(20)]
    for text in texts:
        post_text(author, name, text)
    content = os.urandom(100_000)
    reference = save_attachment(author, content, name)
    result = run_cli(author, "retire", "--timeout-s", "60")
    require_promise(result.returncode == 0, f"{author.name}: retire exited with {result.returncode}: {result.stderr.strip()}")
    author.stop_process()

    start_nodes(lab, source_launcher, successors)
    follow_channel(successors[0], name)
    require_texts(successors[0], name, texts)

    lab.launcher = target_launcher
    for holder in holders[1:]:
        holder.stop_process()
    result = run_cli(holders[0], "retire", "--timeout-s", "60")
    require_promise(result.returncode == 0, f"{holders[0].name}: retire exited with {result.returncode}: {result.stderr.strip()}")
    successors[0].stop_process()
    holders[0].stop_process()
    holders[0].erase_store()
    start_nodes(lab, target_launcher, [holders[0], reader])
    require_texts(reader, name, texts)
    status, body = fetch_attachment(reader, reference)
    require_promise(body == content, f"{reader.name}: the get of the saved attachment returned {status}")
    stop_nodes([holders[0], reader, *successors[1:]])


def run_scenario(lab: Lab) -> str:
    new_launcher = lab.launcher
    old_launcher = new_launcher if IS_CONTROL else get_launcher("BALTIC_0_2_0")
    check_direction(lab, "old", old_launcher, new_launcher)
    check_direction(lab, "new", new_launcher, old_launcher)
    return "both builds have saved, caught up and retired with only the other one's members"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

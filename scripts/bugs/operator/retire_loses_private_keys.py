#!/usr/bin/env python3
"""Both members of a private channel are retired before their added replacement follows; nobody can read the saved posts.

Kind: loss
Trigger: plain use
Promise: K2, K5, and docs/operations.md: after exit code 0 of `baltic retire`, other members hold "everything that the device holds"
Got: Both `retire` commands exit with 0. The added member then has access=awaiting_key, and reads 0 of 2 saved posts after 60 s, although
    it was online and linked to both all the time. In the control run it follows before they are retired.
Cause: CopyTracker requires only the existing statements, and the key of the posts exists only under the two erased device keys.
    A grant to the added member's credential is made only while no other member has ever followed.
Fix: Let a retiring member grant its keys to each member's credential, or leave the channel unconfirmed while a member lacks a grant.
"""

import sys

from audit_client import create_private_channel, follow_channel, get_progress, post_text, set_membership
from cluster import CATCH_UP_TIMEOUT_S
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts

RETIRE_TIMEOUT_S = 40


def run_scenario(lab: Lab) -> str:
    administrator, member, replacement, *_ = [lab.add_contact(f"member{index}", channels=()) for index in range(5)]
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "leads", [member])
    expected_texts = ["first", "second"]
    for author, text in zip((administrator, member), expected_texts):
        post_text(author, channel, text)
    set_membership(administrator, channel, replacement, True)
    if IS_CONTROL:
        follow_channel(replacement, channel)
    for device in (member, administrator):
        result = run_cli(device, "retire", "--timeout-s", str(RETIRE_TIMEOUT_S))
        if result.returncode != 0:
            print(f"{device.name} stays online: {result.stderr}")
            break
        device.stop_process()
    follow_channel(replacement, channel)
    poll_condition(lambda: sorted(try_read_texts(replacement, channel)) == expected_texts, CATCH_UP_TIMEOUT_S)
    texts, progress = sorted(try_read_texts(replacement, channel)), get_progress(replacement, channel)
    summary = f"the added member reads {len(texts)} of 2 saved posts (access={progress['access']}, syncState={progress['syncState']})"
    require_promise(texts == expected_texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A private channel's streams wait for the key of a removed member's post; `baltic release` prints "released", and they wait on.

Kind: hang
Trigger: ordinary fault
Promise: O22, and CHANGELOG.md: "Streams wait for the key of a removed member's post [...] Run `baltic release`, or revoke that member."
    `baltic release --help` gives "all authors" as the default of `--author`.
Got: The creator of a private channel is lost with the key of its post. The authority appoints a successor, which removes the creator and
    saves a post. After `baltic release` has exited with 0, neither the channel's stream nor the device stream delivers that post, and the
    device stream also holds the successor's later post in an open channel. The control run passes `--author` with the creator's id.
Cause: DefaultBalticNode.releaseHeldMessages(author) calls PrivateChannels.releaseAuthor, and the overload without an author does not.
    The second releases only StreamMerger's runs, and a channel that waits for a key has none. No status field names the blocking author.
Fix: Without an author, call PrivateReader.releaseAuthor for each former member and each unlisted author at which a stream waits.
"""

import sys
import time

from audit_client import (
    create_private_channel, follow_channel, get_progress, post_text, read_texts, run_authority_command, set_membership, wait_for_count,
    wait_until_current,
)
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import add_phones, poll_condition, require_promise, run_case, run_cli

DELIVERY_TIMEOUT_S = 40  # Above PrivateReader's timeout of 30 s.


def run_scenario(lab: Lab) -> str:
    successor = lab.add_contact("successor")
    creator, *_ = add_phones(lab, "phone", 4)
    start_connected(lab.nodes)
    channel = create_private_channel(creator, "hr", [])
    post_text(creator, channel, "unreadable")
    creator.kill_process()

    follow_channel(successor, channel)
    wait_for_count(successor, channel, 1)
    wait_until_current(successor, channel)
    run_authority_command(lab, successor, "channel", "set-administrator", channel, successor.id)
    set_membership(successor, channel, creator, False)
    post_text(successor, channel, "private")
    post_text(successor, CHANNEL, "open")
    time.sleep(1)
    require_condition(read_texts(successor, channel) == read_texts(successor) == [], "the streams do not wait for the key")

    result = run_cli(successor, "release", *(["--author", creator.id] if IS_CONTROL else []))
    require_condition(result.returncode == 0, f"release exited with code {result.returncode}: {result.stderr}")
    is_delivered = poll_condition(
        lambda: read_texts(successor, channel) == ["private"] and read_texts(successor) == ["private", "open"], DELIVERY_TIMEOUT_S
    )
    summary = (
        f"release printed {result.stdout.strip()!r}; the channel's stream has {read_texts(successor, channel)}, the device stream"
        f" {read_texts(successor)}, and access is {get_progress(successor, channel)['access']}"
    )
    require_promise(is_delivered, f"{summary} after {DELIVERY_TIMEOUT_S} s")
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

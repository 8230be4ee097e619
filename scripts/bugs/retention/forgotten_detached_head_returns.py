#!/usr/bin/env python3
"""A full follower's only peer uses `since`, and the operator runs forget-backlog; the channel is `behind` again within a minute.

Kind: hang
Trigger: ordinary fault
Promise: C8, C10
Got: `current` for at most 16 s, and then `behind` until a holder returns.
Cause: FloorNegotiator.forgetOwedHistory records only floors. The next comparison offers the same detached head, and
  recordDetachedHead fetches it as evidence again. If the holders are lost, no command makes the channel `current` permanently.
Fix: store the forgotten detached feeds too, and request no evidence for them.
"""

import sys

from audit_client import follow_channel, get_progress, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab
from retention_support import (
    add_members, create_texts, describe_progress, poll_until, post_texts, require_precondition, require_promise, run_script,
    start_members, stop_members, take_since_ms, wait_for_texts,
)

OBSERVATION_S = 60


def run_scenario(lab: Lab) -> str:
    holders = add_members(lab, "author", "second", "third", "fourth")
    peer, reader = add_members(lab, "peer", "reader", channels=(), device_class="phone")
    start_members(lab, *holders)
    post_texts(holders[0], create_texts("old"))
    since_ms = take_since_ms()
    post_texts(holders[0], ["recent"])
    start_members(lab, peer)
    follow_channel(peer, CHANNEL, since=since_ms)
    wait_for_texts([peer], ["recent"])
    stop_members(*holders)
    start_members(lab, reader)
    if IS_CONTROL:  # The evidence is a required floor, and not a detached head.
        follow_channel(reader, CHANNEL, since=since_ms)
        wait_for_texts([reader], ["recent"])
    follow_channel(reader, CHANNEL, since=0)
    wait_for_condition(lambda: get_progress(reader, CHANNEL)["syncState"] == "behind", "the reader is not behind")
    result = reader.run_cli("forget-backlog", CHANNEL)
    require_precondition(result.returncode == 0, result.stdout)
    is_current = poll_until(lambda: get_progress(reader, CHANNEL)["caughtUp"], OBSERVATION_S)
    require_promise(is_current, f"{OBSERVATION_S} s after forget-backlog the reader has {describe_progress(reader)}")
    is_behind = poll_until(lambda: get_progress(reader, CHANNEL)["syncState"] == "behind", OBSERVATION_S)
    require_promise(not is_behind, "the channel is behind again after forget-backlog, although no member has joined or posted")
    return f"not behind for {OBSERVATION_S} s"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""One of the three members that stay follows with `since`; `baltic retire` takes about 21 s for each author.

Kind: hang
Trigger: plain use
Promise: S9
Got: With four authors, `retire --timeout-s 60` exits with 1.
Cause: FloorNegotiator.onReplicateRequest recorded a refusal only for the first author of a request.
Fix: Record one for each author.
"""

import sys
import time

from audit_client import follow_channel, post_text, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import require_promise, run_case, run_cli, stop_nodes, try_read_texts

SINCE_MARGIN_S = 3  # Holding times are sampled each second.


def run_scenario(lab: Lab) -> str:
    retiring, *_, departed = authors = [lab.add_contact(f"author{index}") for index in range(4)]
    start_connected(authors)
    for author in authors:
        post_text(author, CHANNEL, f"old-{author.name}")
    time.sleep(SINCE_MARGIN_S)
    since_ms = int(time.time() * 1000)
    time.sleep(SINCE_MARGIN_S)
    post_text(retiring, CHANNEL, "recent")
    newcomer = lab.add_contact("newcomer", channels=())
    start_all([newcomer])
    wait_until_connected(lab.nodes)
    follow_channel(newcomer, CHANNEL, since=0 if IS_CONTROL else since_ms)
    expected_count = 1 + len(authors) if IS_CONTROL else 1
    wait_for_condition(lambda: len(try_read_texts(newcomer)) == expected_count, "the newcomer has not caught up")
    stop_nodes([departed])

    start_time = time.monotonic()
    exit_code = run_cli(retiring, "retire", "--timeout-s", "60").returncode
    message_count = len(try_read_texts(newcomer))
    summary = f"retire exited with {exit_code} after {time.monotonic() - start_time:.0f} s; the newcomer reads {message_count} messages"
    require_promise(exit_code == 0 and message_count == expected_count, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

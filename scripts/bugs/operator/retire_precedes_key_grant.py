#!/usr/bin/env python3
"""The last member with a private channel's key connects, adds its replacement and is retired; the replacement never gets the key.

Kind: loss
Trigger: plain use
Promise: K2, K5, and docs/operations.md: after exit code 0 of `baltic retire`, other members hold "everything that the device holds"
Got: `retire` exits with 0 about 5 s after the start. The replacement follows the channel and is online, but has access=awaiting_key
    60 s later. In the control run the operator waits for 12 s before `retire`.
Cause: The administrator grants no key before a roster check, which begins 8 s after it connects. CopyTracker.isCopyConfirmed does not
    wait for pending grants. The retired member has followed, so there is no grant to the replacement's credential either.
Fix: Leave the channel unconfirmed until the pending grants are signed and acknowledged.
"""

import sys
import time

from audit_client import create_private_channel, follow_channel, get_progress, post_text, set_membership
from cluster import CATCH_UP_TIMEOUT_S
from netlab import IS_CONTROL, Lab, start_connected
from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts

ROSTER_CHECK_DELAY_S = 12


def run_scenario(lab: Lab) -> str:
    administrator, member, replacement, *_ = [lab.add_contact(f"member{index}", channels=()) for index in range(5)]
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "leads", [member])
    post_text(administrator, channel, "first")
    run_cli(member, "retire").check_returncode()
    member.stop_process()
    administrator.stop_process()
    follow_channel(replacement, channel)
    administrator.start_process()
    start_time = time.monotonic()
    set_membership(administrator, channel, replacement, True)
    if IS_CONTROL:
        time.sleep(ROSTER_CHECK_DELAY_S)
    administrator.call_api("POST", "/v1/retire")  # The command's start time depends on the machine's load.
    run_cli(administrator, "retire", "--timeout-s", "60").check_returncode()
    duration_s = time.monotonic() - start_time
    administrator.stop_process()
    is_readable = poll_condition(lambda: try_read_texts(replacement, channel) == ["first"], CATCH_UP_TIMEOUT_S)
    summary = f"retire exited with 0 after {duration_s:.0f} s, and the added follower has access={get_progress(replacement, channel)['access']}"
    require_promise(is_readable, f"{summary} and cannot read the saved post")
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

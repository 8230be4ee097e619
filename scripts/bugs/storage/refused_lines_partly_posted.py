#!/usr/bin/env python3
"""A request to `/lines` fills the disk and is refused with 507; some of its lines are posted all the same, and the reply does not name them.

Kind: wrong answer
Trigger: ordinary fault
Promise: O23
Got: The reply is 507 without ids, and the stream later has the first lines. A client without an Idempotency-Key repeats them.
Cause: Each line is a post of its own, and the route reports only the first failure.
Fix: List the ids of the stored lines in the error, or store a request's lines together or not at all.
"""

import json
import secrets
import sys

from audit_client import get_channel_path
from netlab import CHANNEL, IS_CONTROL, start_connected
from storage_support import add_member, fill_volume, poll_until, read_stream, require_promise, require_setup, run_script

LINE_COUNT = 1000
FREE_BYTES = 32 * 1024


def run_refused_lines(lab) -> str:
    lab.add_contact("contact")
    author, *_ = [add_member(lab, f"member{index}") for index in range(3)]
    mount_point = lab.move_to_tmpfs(author, 32)
    start_connected(lab.nodes)
    filler_path = fill_volume(mount_point)
    with filler_path.open("r+b") as filler:
        filler.truncate(0 if IS_CONTROL else filler_path.stat().st_size - FREE_BYTES)
    body = "\n".join(secrets.token_hex(30) for _ in range(LINE_COUNT)).encode()
    response = author.send_request("POST", f"{get_channel_path(CHANNEL)}/lines?wait=stored", body)
    expected_status = 202 if IS_CONTROL else 507
    require_setup(response.status == expected_status, f"the request returns {response.status}, expected {expected_status}")
    filler_path.unlink()

    reported_count = len(json.loads(response.body).get("ids", []))
    poll_until(lambda: len(read_stream(author).texts) >= max(1, reported_count), 20)
    posted_count = len(read_stream(author).texts)
    summary = f"the reply is {response.status} with {reported_count} ids, and {posted_count} of {LINE_COUNT} lines are posted"
    require_promise(posted_count == reported_count, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_refused_lines))

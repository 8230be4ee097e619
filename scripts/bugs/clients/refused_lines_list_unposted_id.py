#!/usr/bin/env python3
"""A user corrects one line of a file and repeats `baltic post --lines --key`; the refusal reports the corrected line as stored, although it is not posted.

Kind: wrong answer
Trigger: plain use
Promise: S4, O20, O23 ("An error lists in `ids` the first lines that are stored in spite of it")
Got: With line 2 of 10 changed, the 422 says "the request's first 10 lines are posted", and the command prints `stored ID` for all 10.
    The id of line 2 gets 404, and its text is in no stream. The control changes the last line, and gets the 9 correct ids.
Cause: PostRoutes.findPostedIds uses a binary search, which assumes that the known ids are a prefix. With a key, lines after the
    refused one are known from an earlier request.
Fix: Let the submission report how many lines it accepted, or end the list at the first unknown id.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, IS_CONTROL, get_channel_path, require_promise, run_case, run_cli
from cluster import Cluster, require_condition

LINE_COUNT = 10


def run_scenario(cluster: Cluster) -> str:
    author, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    lines = [f"reading {index}" for index in range(LINE_COUNT)]
    arguments = ("post", CHANNEL, "--lines", "--key", "readings")
    result = run_cli(author, *arguments, input="\n".join(lines).encode() + b"\n")
    require_condition(result.returncode == 0, f"the first command exited with code {result.returncode}")

    lines[-1 if IS_CONTROL else 1] = "corrected"
    result = run_cli(author, *arguments, input="\n".join(lines).encode() + b"\n")
    require_condition(b"different payload" in result.stderr, f"the second command reports no key conflict: {result.stderr!r}")
    stored_ids = [line.removeprefix("stored ") for line in result.stdout.decode().splitlines()]
    statuses = [author.send_request("GET", f"{get_channel_path()}/messages/{message_id}").status for message_id in stored_ids]
    summary = f"{len(stored_ids)} ids are printed as stored, and {statuses.count(404)} of them get 404; {result.stderr.decode()}"
    require_promise(404 not in statuses, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

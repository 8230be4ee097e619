#!/usr/bin/env python3
"""A webhook's password is rotated, and `baltic notify` is restarted with the new one; the pending ids are never reported, nor is a gap.

Kind: wrong answer
Trigger: plain use
Promise: G12: notify repeats new ids until 2xx, resumes after a restart, and sets `gap` if any may be unreported.
Got: The run with the old password fails with 401. The run with the new one exits with 0, and reports none of the 5 messages and no gap.
With the same password after the same refusal (--control), it reports all 5.
Cause: NotifyCommand.getPositionFile hashes the whole URL, including USER:PASSWORD@, so the run counts as a first one and starts at the channel's end.
Fix: Omit the user info from the key of the position, and fall back to the earlier key for existing files.
"""

from __future__ import annotations

import sys

from budget_support import Webhook
from clients_support import CHANNEL, IS_CONTROL, require_promise, run_case, run_cli
from cluster import Cluster, require_condition

MESSAGE_COUNT = 5


def run_scenario(cluster: Cluster) -> str:
    nodes = cluster.start_nodes([[CHANNEL]] * 4)
    webhook = Webhook()

    def run_notify(password: str) -> int:
        url = webhook.url.replace("//", f"//relay:{password}@")
        return run_cli(nodes[0], "notify", CHANNEL, "--webhook", url, "--once").returncode

    require_condition(run_notify("first") == 0, "the first run failed")
    first_id = nodes[0].save_message(CHANNEL).id
    require_condition(run_notify("first") == 0 and webhook.get_reported_ids() == {first_id}, "the first message is not reported")
    webhook.status = 401
    pending_ids = {nodes[0].save_message(CHANNEL).id for _ in range(MESSAGE_COUNT)}
    require_condition(run_notify("first") == 1, "the refused run did not exit with 1")
    webhook.status = 204
    exit_code = run_notify("first" if IS_CONTROL else "second")
    missing_ids = pending_ids - webhook.get_reported_ids()
    summary = f"exit code {exit_code}; {len(missing_ids)} of {MESSAGE_COUNT} pending ids are unreported; {webhook.count_gaps()} gaps"
    require_promise(not missing_ids or webhook.count_gaps() > 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

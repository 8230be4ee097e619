#!/usr/bin/env python3
"""Two `baltic notify` jobs report one channel to two accounts of a service, whose URLs differ only in the password; one misses every id, without a gap.

Kind: wrong answer
Trigger: plain use
Promise: G12: notify repeats new ids until 2xx, resumes after a restart, and sets `gap` if any may be unreported.
Got: With the URLs api:KEY1@HOST and api:KEY2@HOST, the second job exits with 0, and reports none of 5 ids and no gap. Release 0.2.0 reports all.
Cause: NotifyCommand.getPositionFile omits the password from the key, so both jobs use one position, and each skips what the other has reported.
Fix: Keep one position for each whole URL. For a new URL, start at the oldest position of those that differ only in the password.
"""

from __future__ import annotations

import sys

from budget_support import Webhook
from clients_support import CHANNEL, IS_CONTROL, require_promise, run_case, run_cli
from cluster import Cluster, require_condition

MESSAGE_COUNT = 5


def run_scenario(cluster: Cluster) -> str:
    """--control gives each account its own user name."""
    nodes = cluster.start_nodes([[CHANNEL]] * 4)
    webhook = Webhook()

    def run_notify(account: str) -> set[str]:
        """Returns the ids that the run has reported."""
        webhook.bodies.clear()
        url = webhook.url.replace("//", f"//{account if IS_CONTROL else 'api'}:key-of-{account}@")
        require_condition(run_cli(nodes[0], "notify", CHANNEL, "--webhook", url, "--once").returncode == 0, "notify has failed")
        return webhook.get_reported_ids()

    for account in ("office", "dispatch"):
        run_notify(account)
    message_ids = {nodes[0].save_message(CHANNEL).id for _ in range(MESSAGE_COUNT)}
    require_condition(run_notify("office") == message_ids, "the first account lacks an id")
    reported_ids = run_notify("dispatch")
    summary = f"the second account got {len(reported_ids)} of {MESSAGE_COUNT} ids and {webhook.count_gaps()} gaps, and notify exited with 0"
    require_promise(reported_ids == message_ids or webhook.count_gaps() > 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

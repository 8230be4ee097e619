#!/usr/bin/env python3
"""A phone follows a private channel on demand and runs the session of docs/android.md; each sync is complete, and each page is empty.

Kind: wrong answer
Trigger: plain use
Promise: G11 and P2: `caughtUp` of a sync means that "no private key that has arrived is still to be decrypted", and a member that
follows later reads all saved posts without their author. docs/private-channels.md: "its digest and `syncChannels` wait meanwhile".
Got: The administrator is offline. Each of 5 syncs reports caughtUp within 0.5 s, while `access` is `awaiting_key`, and each page has 0 of 20 saved
messages. The key is decrypted only once the sessions add up to 10 s. With the priority `normal` (--control), the first sync waits and its page has all 20.
Cause: ShortSync.pollResult checks PrivateChannels.hasDelayedGrant only for channels whose priority isFetched. Nor does it wait for the
statements of an on-demand channel, which bring the grant.
Fix: For a private on-demand channel, wait for one comparison of the statements, and for the delayed grant.
"""

from __future__ import annotations

import json
import sys

from budget_support import describe_page, follow_channel, post_random_lines, read_page, sync_channels
from clients_support import CHANNEL, IS_CONTROL, get_channel_path, get_progress, require_promise, run_case
from cluster import Cluster, require_condition

MESSAGE_COUNT = 20
SESSION_COUNT = 5


def run_scenario(cluster: Cluster) -> str:
    *_, administrator, phone = cluster.start_nodes([[CHANNEL]] * 5)
    phone.stop_process()
    channel = json.loads(administrator.call_api("PUT", "/v1/private-channels/site").body)["channel"]
    administrator.call_api("PUT", f"{get_channel_path(channel)}/members/{phone.id}")
    post_random_lines(administrator, MESSAGE_COUNT, 100, channel)
    require_condition(sync_channels(administrator)["unsavedCount"] == 0, "the administrator has unsaved writes")
    administrator.stop_process()
    wrong_count = 0
    for _ in range(SESSION_COUNT):
        phone.start_process(offline=True)
        follow_channel(phone, channel, priority="normal" if IS_CONTROL else "on-demand", max_bytes=160_000_000)
        result = sync_channels(phone)
        page = read_page(phone, channel, preview="true")
        access = get_progress(phone, channel)["access"]
        print(f"sync: {result}; page: {describe_page(page)}; access={access}")
        wrong_count += result["caughtUp"] and access == "awaiting_key" and not page["messages"]
        phone.set_online(False)
        phone.stop_process()
    summary = f"{wrong_count} of {SESSION_COUNT} complete syncs left the key undecrypted and the page empty"
    require_promise(wrong_count == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

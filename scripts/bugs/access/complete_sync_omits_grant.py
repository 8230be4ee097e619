#!/usr/bin/env python3
"""An administrator's phone adds a member and makes short syncs; each is complete, but the member never gets the key.

Kind: wrong answer
Trigger: plain use: the recipe of docs/android.md, while the channel's only other member is offline
Promise: G11 and docs/budgets.md (a sync "returns once the app may close the node", and counts an unsaved grant), P2
Got: Ten syncs return caughtUp and an unsavedCount of 0, each within 1 s. The added member has the ciphertext of the saved post, and
    is still awaiting_key 60 s after the last one. The control run stays online for 12 s once.
Cause: Once another member has followed, the administrator grants only after a roster check, which begins after 8 s online.
    ShortSync.pollResult counts the grants that are signed, and not one that is due, so each sync ends before that check.
Fix: Count a channel with a due grant as unsaved, as one with a draft is.
"""

import json
import sys
import time

from access_support import add_devices, describe_channel, poll_condition, require_promise, run_bug, wait_for_texts, wait_until_confirmed
from audit_client import create_private_channel, follow_channel, get_channel_path, post_text, read_texts, wait_for_count
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_connected

SYNC_COUNT = 10
SYNC_INTERVAL_S = 2
CONTROL_ONLINE_S = 12
READ_TIMEOUT_S = 60


def run_complete_sync_omits_grant(lab: Lab) -> str:
    """--control stays online after the first sync."""
    _, _, _, earlier_member, added_member = add_devices(lab, "contact", "holder0", "holder1", "earlier-member", "added-member")
    administrator = lab.add_private_node("administrator", channels=())
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [earlier_member])
    wait_until_confirmed(administrator, channel, [earlier_member])
    post_text(administrator, channel, "saved")
    wait_for_texts(earlier_member, channel, ["saved"])
    earlier_member.stop_process()
    administrator.set_online(False)

    credential = json.loads(added_member.call_api("GET", "/v1/credential").body)["credential"]
    administrator.call_api("PUT", f"{get_channel_path(channel)}/members/{added_member.id}?credential={credential}")
    follow_channel(added_member, channel)
    durations_s = []
    for index in range(SYNC_COUNT):
        start_time = time.monotonic()
        result = json.loads(administrator.call_api("POST", "/v1/sync").body)
        durations_s.append(time.monotonic() - start_time)
        require_condition(result["caughtUp"] and result["unsavedCount"] == 0, f"sync {index} is incomplete: {result}")
        time.sleep(CONTROL_ONLINE_S if IS_CONTROL and index == 0 else 0)
        administrator.set_online(False)
        time.sleep(SYNC_INTERVAL_S)
    wait_for_count(added_member, channel, 1)
    is_readable = poll_condition(lambda: read_texts(added_member, channel) == ["saved"], READ_TIMEOUT_S)
    summary = (
        f"after {SYNC_COUNT} complete syncs of at most {max(durations_s):.1f} s, the added member reads "
        f"{read_texts(added_member, channel)}, {describe_channel(added_member, channel)}"
    )
    require_promise(is_readable, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_complete_sync_omits_grant))

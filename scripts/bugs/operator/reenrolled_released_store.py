#!/usr/bin/env python3
"""A new device gets the `store/` of a lost device from a backup of an earlier release; the node adopts it, reports a keyed post as `saved` without publishing it, and leaves other posts `stored` for ever.

Kind: wrong answer
Trigger: plain use
Promise: S1, S4, A4, P11
Got: The node started. The post with the old member's key and payload was `saved`, another was `stored` after 30 s, and a follower had no message of the new member.
Cause: StoreOwner.requireOwner assigns a store without `member-ID` to whoever opens it first, and no released version wrote that file. The rest is as in reenrolled_store_false_saved.
Fix: Before adopting a store without the file, check that its watermarks name this member, and that the logs have its saved posts under this author.
"""

import json
import shutil
import sys
import time

from audit_client import get_channel_path, post_text
from cluster import CheckError
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected
from operator_support import add_phones, get_launcher, require_promise, run_case, stop_nodes, try_read_messages


def run_reenrolled_released_store(lab: Lab) -> str:
    new_launcher, lab.launcher = lab.launcher, get_launcher("BALTIC_RELEASED")
    reader = lab.add_contact("contact")
    lost_device, *others = add_phones(lab, "phone", 3)
    start_connected(lab.nodes)
    post_text(lost_device, CHANNEL, "checked-in", key="shift-start")
    post_text(lost_device, CHANNEL, "report")
    time.sleep(2)
    stop_nodes(lab.nodes)
    lab.launcher = new_launcher
    (device,) = add_phones(lab, "replacement", 1)
    if not IS_CONTROL:
        shutil.copytree(lost_device.store_directory, device.store_directory)
    start_all([reader, *others])
    try:
        device.start_process()
    except CheckError as error:
        if IS_CONTROL:
            raise
        return f"the node refuses the store: {error}"
    states = {}
    for text, key in (("checked-in", "shift-start"), ("new-report", "new-report")):
        path = f"{get_channel_path(CHANNEL)}/messages?timeout_ms=30000"
        states[text] = json.loads(device.call_api("POST", path, text.encode(), {"Idempotency-Key": key}).body)["state"]
    texts = [message["text"] for message in try_read_messages(reader)[0] if message["author"] == device.id]
    summary = f"with three other followers online, the new member's posts are {states} after up to 30 s, and a holder has {texts} of it"
    require_promise(set(states.values()) == {"saved"} and texts == list(states), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_reenrolled_released_store))

#!/usr/bin/env python3
"""A member is removed and readmitted; its device stream delivers the private posts of its absence after their author's later posts, unmarked.

Kind: wrong answer
Trigger: plain use
Promise: B3, O1. docs/promises.md excepts only a channel that was followed later, and this device has followed both channels throughout.
Got: The author posted private-1, open-1, private-2, open-2. The device stream had open-1, open-2, private-1, private-2, without `backfill`.
Cause: PrivateReader.isExcluded lets DeviceStreamIndex pass a former member's unreadable posts, which it appends once their key arrives.
Fix: Treat them as backfill, as for pruned history that turns up after its successors.
"""

import sys

from audit_client import create_private_channel, get_progress, post_text, read_messages, set_membership, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import poll_condition, require_promise, run_case, try_read_texts


def run_scenario(lab: Lab) -> str:
    """--control omits the removal."""
    administrator, reader, *_ = [lab.add_contact(name) for name in ("administrator", "reader", "holder0", "holder1")]
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [reader])
    set_membership(administrator, channel, reader, IS_CONTROL)
    texts = ["private-1", "open-1", "private-2", "open-2"]
    for text in texts:
        post_text(administrator, channel if text.startswith("private") else CHANNEL, text)
    wait_for_condition(lambda: get_progress(reader, CHANNEL)["messageCount"] == 2, "the open posts have not arrived")
    poll_condition(lambda: "open-2" in [message["text"] for message in read_messages(reader)], 20)
    set_membership(administrator, channel, reader, True)
    wait_for_condition(lambda: len(try_read_texts(reader, channel)) == 2, "the key has not arrived")
    poll_condition(lambda: len(read_messages(reader)) == len(texts), 20)
    delivered = [message["text"] for message in read_messages(reader) if not message.get("backfill")]
    summary = f"the unmarked messages of the device stream are {delivered}"
    require_promise(delivered == sorted(delivered, key=texts.index), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A creator adds two members and goes offline; one posts as soon as it follows, and the other cannot read that saved post without its author.

Kind: promise
Trigger: plain use
Promise: K2 (a saved private post is readable by the members without its author)
Got: The second member has the creator's key, reads ['initial'], and stays at awaiting_key. In the control run the author waits for its key.
Cause: Since a69e1374, the author has no key for 10 s, so PrivateChannel.prepareEpoch declares a second epoch. A member that has not followed
    gets no grant of it, and the offline creator counts as its recipient.
Fix: Declare no epoch while a grant to the own credential is delayed.
"""

import sys

from access_support import add_devices, describe_channel, poll_condition, require_promise, run_bug, wait_for_texts
from audit_client import create_private_channel, follow_channel, get_roster, post_text, read_texts, set_membership, wait_for_condition
from netlab import IS_CONTROL, Lab, start_connected

DELIVERY_TIMEOUT_S = 30


def run_post_during_grant_delay(lab: Lab) -> str:
    _, creator, author, reader, holder, _ = add_devices(lab, "contact", "creator", "author", "reader", "holder0", "holder1")
    start_connected(lab.nodes)
    channel = create_private_channel(creator, "hr", [])
    follow_channel(holder, channel)
    post_text(creator, channel, "initial")
    for member in (author, reader):
        set_membership(creator, channel, member, True)
    wait_for_condition(lambda: reader.id in get_roster(holder, channel)["members"], "the additions have not spread")
    creator.stop_process()

    follow_channel(author, channel)
    wait_for_condition(lambda: author.id in get_roster(author, channel)["members"], "the author lacks its addition")
    if IS_CONTROL:
        wait_for_texts(author, channel, ["initial"])
    post_text(author, channel, "reply")
    wait_for_texts(author, channel, ["initial", "reply"])
    author.stop_process()
    follow_channel(reader, channel)
    is_delivered = poll_condition(lambda: "reply" in read_texts(reader, channel), DELIVERY_TIMEOUT_S)
    summary = f"the second member reads {read_texts(reader, channel)}, {describe_channel(reader, channel)}"
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_post_during_grant_delay))

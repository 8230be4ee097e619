#!/usr/bin/env python3
"""A member's short connection brings a new member's saved post but not its addition; 30 s later the reader's stream skips that post permanently.

Kind: loss
Trigger: ordinary fault
Promise: B16, O1, K10 (only a device that "was never a member" is skipped)
Got: the open stream delivers `author0-2` without the saved `author0-1`, and reports no error. A new reader gets both.
The reader returns on a slow link to a roster with 600 former members, and goes offline once it has the messages. Its next
connection reaches no carrier for 50 s.
Cause: messages are fetched while the statements are still being compared. Once the carriers are out of reach the channel is
`current`, and PrivateReader.awaitStatements takes that as proof of a complete roster. PrivateReader.isSkippable ignores the
message's keyEpoch, which shows that its author knew a later roster (isExcluded does test it).
Fix: skip only messages that had arrived before a completed comparison of statements with their source, or whose keyEpoch the roster covers.
"""

import contextlib
import http.client
import json
import sys
import threading
import time

from access_support import (
    add_devices, describe_channel, enroll_unused_devices, require_promise, run_bug, set_online, wait_for_texts, wait_until_confirmed,
)
from audit_client import (
    create_private_channel, decode_message, follow_channel, get_channel_path, get_progress, get_roster, post_text, read_texts,
    set_membership, wait_for_condition,
)
from netlab import IS_CONTROL, Lab, LabNode, start_connected, wait_until_connected

FORMER_MEMBER_COUNT = 600
DOWNLINK_MBIT = 0.5
OUTAGE_DURATION_S = 50
POLL_INTERVAL_S = 0.01


def start_tail(node: LabNode, channel: str) -> list[str]:
    """Opens a stream with follow=true, and returns the list to which a thread appends its texts."""
    connection = http.client.HTTPConnection("127.0.0.1", node.http_port)
    with node.host.enter_namespace():
        connection.request("GET", f"{get_channel_path(channel)}/messages?follow=true", headers=node.get_authorization_header())
    response = connection.getresponse()
    texts: list[str] = []

    def read_lines() -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in response:
                if line.strip():
                    texts.append(decode_message(json.loads(line))["text"])

    threading.Thread(target=read_lines, daemon=True).start()
    return texts


def run_interrupted_roster_skips_post(lab: Lab) -> str:
    """--control lets the roster arrive before the carriers go offline."""
    administrator, reader, *authors = add_devices(lab, "administrator", "reader", "author0", "author1", "author2")
    other_contact = lab.add_contact("other-contact", channels=())
    carriers = [administrator, *authors]
    start_connected([*carriers, reader])
    channel = create_private_channel(administrator, "hr", [reader])
    wait_until_confirmed(administrator, channel, [reader])
    post_text(administrator, channel, "before")
    wait_for_texts(reader, channel, ["before"])
    reader.set_online(False)

    for member_id, credential in enroll_unused_devices(lab, FORMER_MEMBER_COUNT).items():
        path = f"{get_channel_path(channel)}/members/{member_id}"
        administrator.call_api("PUT", f"{path}?credential={credential}")
        administrator.call_api("DELETE", path)
    for author in authors:
        set_membership(administrator, channel, author, True)
        follow_channel(author, channel)
    for author in authors:
        wait_for_texts(author, channel, ["before"])
        post_text(author, channel, f"{author.name}-1")

    lab.core.limit_rate(reader.router.core_interface, DOWNLINK_MBIT)
    reader.set_online(True)
    deadline = time.monotonic() + 60
    while get_progress(reader, channel)["messageCount"] < 1 + len(authors):
        assert time.monotonic() < deadline, "the reader has not fetched the posts"
        time.sleep(POLL_INTERVAL_S)

    def find_unlisted_authors() -> list[LabNode]:
        members = get_roster(reader, channel)["members"]
        return [author for author in authors if author.id not in members]

    if IS_CONTROL:
        wait_for_condition(lambda: not find_unlisted_authors(), "the reader lacks an addition")
    reader.set_online(False)
    print("authors that the reader's roster lacks:", [author.name for author in find_unlisted_authors()])
    assert IS_CONTROL or find_unlisted_authors(), "all additions have arrived before the posts"
    set_online(carriers, False)
    other_contact.start_process()
    reader.set_online(True)
    wait_until_connected([other_contact, reader], 45)
    tail = start_tail(reader, channel)
    time.sleep(OUTAGE_DURATION_S)
    print(describe_channel(reader, channel))
    set_online(carriers, True)
    wait_until_connected(lab.nodes, 45)
    for author in authors:
        post_text(author, channel, f"{author.name}-2")
    wait_for_condition(lambda: all(f"{author.name}-2" in tail for author in authors), "the reader lacks a second post")
    summary = f"the open stream has delivered {tail}; a new reader gets {read_texts(reader, channel)}"
    require_promise(all(f"{author.name}-1" in tail for author in authors), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_bug(run_interrupted_roster_skips_post))

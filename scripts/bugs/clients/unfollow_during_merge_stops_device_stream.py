#!/usr/bin/env python3
"""A removed member unfollows its private channel while its device stream merges a backlog, and later follows it again; the device stream then stops permanently, also for its open channels.

Kind: hang
Trigger: plain use
Promise: O2, O9, O26
Got: After the second follow, a read of the device stream from the start ends with a complete 200 in the middle of the open channel's backlog, also after a restart. No later message of any channel is delivered, and heldCount is 0. If the unfollow precedes the read, every message is delivered.
Cause: DeviceStream.useLog takes a snapshot of the followed channels for a whole step, but StoreStreams.readEntries looks the name up again. After the unfollow it gets null, omits the test isPending, and the step appends undecryptable messages to the durable order. Once the channel is followed again, readMessages waits at the first of those records for a key that a removed member never gets.
Fix: Return no entries from readEntries for a channel without a name, and let readMessages pass or reorder a recorded message that cannot be decrypted, since stores may have such records already.
"""

from __future__ import annotations

import http.client
import json
import sys
import threading
import time

from clients_support import (
    CHANNEL,
    IS_CONTROL,
    get_channel_path,
    get_progress,
    poll_condition,
    post_lines,
    require_promise,
    run_case,
    wait_for_condition,
)
from cluster import LOOPBACK_HOST, Cluster, Node, require_condition

MAX_ATTEMPT_COUNT = 12
BATCH_COUNT = 15
BATCH_SIZE = 1000
TIMEOUT_S = 40


def count_open_messages(node: Node) -> int:
    """Reads the device stream from the start, and counts the messages of CHANNEL."""
    return node.call_api("GET", "/v1/messages").body.count(f'"channel":"{CHANNEL}"'.encode())


def unfollow_during_read(node: Node, channel: str, cursor: str) -> None:
    """Unfollows channel while a client reads the device stream after cursor as fast as it can."""
    connection = http.client.HTTPConnection(LOOPBACK_HOST, node.http_port, timeout=60)
    connection.request("GET", f"/v1/messages?cursor={cursor}", headers=node.get_authorization_header())
    response = connection.getresponse()
    require_condition(response.status == 200, f"the device stream returned {response.status}")
    reader = threading.Thread(target=response.read)
    reader.start()
    node.call_api("DELETE", get_channel_path(channel))
    reader.join()
    connection.close()


def run_scenario(cluster: Cluster) -> str:
    administrator, member, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    channel = json.loads(administrator.call_api("PUT", "/v1/private-channels/hr").body)["channel"]
    member_path = f"{get_channel_path(channel)}/members/{member.id}"
    administrator.call_api("PUT", member_path)
    member.call_api("PUT", get_channel_path(channel))
    wait_for_condition(lambda: get_progress(member, channel)["access"] == "readable", "the member has no access")
    administrator.call_api("DELETE", member_path)
    post_lines(administrator, ["after the removal"], channel)
    wait_for_condition(lambda: get_progress(member, channel)["messageCount"] == 1, "the ciphertext has not arrived")
    author = cluster.nodes[2]
    expected_count = 0
    cursor = "0-00000000"
    for attempt_count in range(1, MAX_ATTEMPT_COUNT + 1):
        for _ in range(BATCH_COUNT):
            post_lines(author, [f"reading {index}" for index in range(BATCH_SIZE)])
        expected_count += BATCH_COUNT * BATCH_SIZE
        wait_for_condition(lambda: get_progress(member)["messageCount"] == expected_count, "the backlog has not arrived")
        if IS_CONTROL:
            member.call_api("DELETE", get_channel_path(channel))
            count_open_messages(member)
        else:
            unfollow_during_read(member, channel, cursor)
        member.call_api("PUT", get_channel_path(channel))
        post_lines(author, ["after the second follow"])
        expected_count += 1
        wait_for_condition(lambda: get_progress(member)["messageCount"] == expected_count, "the last post has not arrived")
        lines = member.call_api("GET", "/v1/messages").body.splitlines()
        if len(lines) < expected_count:
            member.stop_process()
            member.start_process()
            poll_condition(lambda: time.sleep(3) or count_open_messages(member) == expected_count, TIMEOUT_S)
            break
        cursor = json.loads(lines[-1])["cursor"]
    delivered_count = count_open_messages(member)
    progress = get_progress(member)
    summary = (
        f"after {attempt_count} unfollows, the device stream has {delivered_count} of {expected_count} messages of the open channel;"
        f" caughtUp={progress['caughtUp']}, heldCount={progress['heldCount']}"
    )
    require_promise(delivered_count == expected_count, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

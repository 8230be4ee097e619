#!/usr/bin/env python3
"""An author posts one text with one idempotency key to two channels; a reader of the device stream that follows the advice of a 410 skips the second post.

Kind: loss
Trigger: ordinary fault
Promise: O2, O5
Got: Both posts are saved with the same id. After the reader's store is lost, the 410 says to read again and skip the processed ids, as docs/library.md does. The reader never processes the second channel's post.
Cause: PostRequest.fromKey derives the id from the key and the payload only, so an id is unique only within a channel. Only the Javadoc of MessageId says so.
Fix: Let MessageSource.createMismatchException, the manual and openapi.json identify a message by channel and id. The reader here does that if the error names the channel.
"""

from __future__ import annotations

import json
import sys

from clients_support import IS_CONTROL, require_promise, run_case, run_cli, wait_for_condition
from cluster import Cluster, JsonObject, Node, require_condition

CHANNELS = ["crew", "dispatch"]


def read_device_stream(node: Node, message_count: int) -> list[JsonObject]:
    wait_for_condition(lambda: len(node.call_api("GET", "/v1/messages").body.splitlines()) == message_count, f"expected {message_count} messages")
    return [json.loads(line) for line in node.call_api("GET", "/v1/messages").body.splitlines()]


def run_scenario(cluster: Cluster) -> str:
    _, author, reader, _ = cluster.start_nodes([CHANNELS] * 4)
    run_cli(author, "post", CHANNELS[0], "evacuate", "--key", "alarm-17").check_returncode()
    processed = read_device_stream(reader, 1)
    run_cli(author, "post", CHANNELS[1], "evacuate", "--key", "alarm-18" if IS_CONTROL else "alarm-17").check_returncode()
    reader.kill_process()
    reader.erase_store()
    reader.start_process(offline=True)
    response = reader.send_request("GET", f"/v1/messages?cursor={processed[-1]['cursor']}")
    require_condition(response.status == 410, f"expected status 410, got {response.status}")
    advice = json.loads(response.body)["message"]
    reader.set_online(True)
    fields = ("channel", "id") if "channel" in advice else ("id",)
    known_keys = [[message[field] for field in fields] for message in processed]
    processed += [message for message in read_device_stream(reader, 2) if [message[field] for field in fields] not in known_keys]
    channels = [message["channel"] for message in processed]
    summary = f"after the advice '{advice}', the reader has processed the posts of {channels}, expected {CHANNELS}"
    require_promise(channels == CHANNELS, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

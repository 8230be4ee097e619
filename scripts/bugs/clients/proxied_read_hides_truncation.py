#!/usr/bin/env python3
"""A client reads a channel through nginx with its default settings, and the node is stopped meanwhile; the client gets a complete 200 response with a part of the channel.

Kind: wrong answer
Trigger: one ordinary fault: SIGTERM during the read. With --damage, the trigger is a damaged message instead, and the node keeps running.
Promise: L9, R7, O21: "If the node stops or unfollows, the connection closes without the last chunk" (docs/http-api.md), which is the only sign of an incomplete read.
Got: Status 200, whole lines, the last chunk and no Baltic-Truncated, with a part of the saved messages. With `proxy_http_version 1.1` (--control) the client's read fails.
Cause: Debian's nginx 1.22 sends HTTP/1.0 upstream by default. The node accepts that version and delimits the body by the end of the connection (Exchange.supportsChunks).
  MessageStream.sendFailure and ApiServer.close end a failed response with an orderly close, which in HTTP/1.0 means success. `curl --http1.0` gets the same without a proxy.
Fix: Set SO_LINGER to 0 while a response without chunks is incomplete, so that a failure, a stop and a kill reset the connection; or refuse streams over HTTP/1.0.
"""

from __future__ import annotations

import http.client
import sys
import time

from budget_support import post_random_lines
from clients_support import CHANNEL, IS_CONTROL, get_channel_path, get_progress, require_promise, run_case, wait_for_condition
from cluster import Cluster, Node, require_condition
from proxy_support import ReverseProxy

USES_DAMAGE = "--damage" in sys.argv
MESSAGE_COUNT = 2000
MESSAGE_BYTES = 30_000


def damage_segment(node: Node) -> None:
    segment_path = max(node.store_directory.rglob("*.segment*"), key=lambda path: path.stat().st_size)
    with segment_path.open("r+b") as segment_file:
        segment_file.seek(segment_path.stat().st_size // 2)
        segment_file.write(bytes(512))


def run_scenario(cluster: Cluster) -> str:
    author, *_, reader = cluster.start_nodes([[CHANNEL]] * 4)
    post_random_lines(author, MESSAGE_COUNT, MESSAGE_BYTES)
    wait_for_condition(lambda: get_progress(reader)["messageCount"] == MESSAGE_COUNT, "the reader lacks the messages")
    proxy = ReverseProxy(reader, "proxy_http_version 1.1;" if IS_CONTROL else "")
    if USES_DAMAGE:
        reader.stop_process()
        damage_segment(reader)
        reader.start_process(offline=True)
    response = proxy.open_response(f"{get_channel_path()}/messages")
    require_condition(response.status == 200, f"the read gets status {response.status}")
    if not USES_DAMAGE:
        reader.stop_process()
    time.sleep(1)
    try:
        body = response.read()
    except (http.client.IncompleteRead, ConnectionError) as error:
        return f"the client's read fails with {type(error).__name__}"
    line_count = body.count(b"\n")
    require_condition(line_count < MESSAGE_COUNT, "the read has ended before the fault")
    truncation = response.getheader("Baltic-Truncated")
    summary = f"a complete 200 response has {line_count} of {MESSAGE_COUNT} messages; whole lines={body.endswith(bytes([10]))}, Baltic-Truncated={truncation}"
    require_promise(truncation is not None, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""A client closes its sending side after its request, as `nc -N` does, and reads a second later; the node cuts the response off at the size of the socket's buffers.

Kind: promise
Trigger: plain use
Promise: A12, ApiConnection's Javadoc ("A client that closes its sending side still gets the responses to its complete requests")
Got: A read of 100 messages of 64 KiB ends after 3,919,872 of 8,758,438 bytes, without the last chunk. A page of history is cut at the same size.
Cause: Not traced. The connection closes when a write first stalls after the end of the input, and ApiConnection.exceptionCaught logs nothing. The node uses the epoll transport with ALLOW_HALF_CLOSURE.
"""

from __future__ import annotations

import os
import socket
import sys
import time

from clients_support import CHANNEL, IS_CONTROL, get_channel_path, get_progress, require_promise, run_case, wait_for_condition
from cluster import Cluster

MESSAGE_COUNT = 100


def run_scenario(cluster: Cluster) -> str:
    author, _ = cluster.start_nodes([[CHANNEL]] * 2)
    for _ in range(MESSAGE_COUNT):
        author.post_message(CHANNEL, os.urandom(65_536), "stored")
    wait_for_condition(lambda: get_progress(author)["messageCount"] == MESSAGE_COUNT, "the posts are not in the stream")
    headers = {**author.get_authorization_header(), "Host": "127.0.0.1", "Connection": "close"}
    lines = [f"GET {get_channel_path()}/messages HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    with socket.create_connection(("127.0.0.1", author.http_port), timeout=20) as connection:
        connection.sendall("\r\n".join(lines).encode())
        if not IS_CONTROL:
            connection.shutdown(socket.SHUT_WR)
        time.sleep(1)
        response = connection.makefile("rb").read()
    message_count = response.count(b'"payload"')
    summary = f"the response has {len(response)} bytes and {message_count} of {MESSAGE_COUNT} messages"
    require_promise(response.endswith(b"\r\n0\r\n\r\n") and message_count == MESSAGE_COUNT, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

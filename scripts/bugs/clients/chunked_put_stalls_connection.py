#!/usr/bin/env python3
"""A client uploads an attachment with chunked encoding on a persistent connection; the node never reads the next request on that connection.

Kind: hang
Trigger: plain use: an upload of a stream of unknown length, and a connection pool. --control sends Content-Length instead.
Promise: L7, L10: a post returns within timeout_ms, and only a connection without a request closes after 60 s.
Got: The put gets 200 without `Connection: close`. The post that follows it gets no response, and the node closes the connection after 60 s without having posted it.
  `baltic attachment put` is such a client (--command): for some files of a few MB it waits 30 s, and exits with 1 and "Read timed out" although the attachment is saved.
Cause: RequestBody.addPart turns autoRead off above MAX_BUFFERED_BYTES. If the same read also has the last chunk, the body has ended, so resumeReading does nothing.
  ApiConnection.finishRequest turns autoRead on only through serveNextRequest, which it skips while no request is queued.
Fix: Restore autoRead in ApiConnection.finishRequest.
"""

from __future__ import annotations

import http.client
import json
import os
import random
import sys
import time

from clients_support import CHANNEL, IS_CONTROL, get_channel_path, read_payloads, require_promise, run_case, run_cli
from cluster import LOOPBACK_HOST, Cluster, Node, require_condition

UPLOAD_COUNT = 60
CHUNK_BYTES = 8192
RESPONSE_TIMEOUT_S = 70


def run_put_commands(author: Node, generator: random.Random) -> str:
    file_path = author.cluster.directory / "photo"
    for index in range(UPLOAD_COUNT):
        file_path.write_bytes(os.urandom(generator.randrange(3_000_000, 8_000_000)))
        start_time = time.monotonic()
        result = run_cli(author, "attachment", "put", CHANNEL, str(file_path))
        if result.returncode != 0:
            require_condition(result.stdout, f"the command has printed no reference: {result.stderr!r}")
            state = json.loads(author.call_api("GET", f"/v1/attachments/{result.stdout.decode().strip()}/status").body)["state"]
            require_promise(False, f"command {index + 1} exits with {result.returncode} after {time.monotonic() - start_time:.0f} s: {result.stderr!r}; the state is {state}")
    return f"each of {UPLOAD_COUNT} commands exits with 0"


def run_scenario(cluster: Cluster) -> str:
    author, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    generator = random.Random(1)
    if "--command" in sys.argv and not IS_CONTROL:
        return run_put_commands(author, generator)
    headers = author.get_authorization_header()
    connection = http.client.HTTPConnection(LOOPBACK_HOST, author.http_port, timeout=RESPONSE_TIMEOUT_S)
    for index in range(UPLOAD_COUNT):
        content = os.urandom(generator.randrange(500_000, 3_000_000))
        chunks = (content[start : start + CHUNK_BYTES] for start in range(0, len(content), CHUNK_BYTES))
        connection.request("POST", f"{get_channel_path()}/attachments", content if IS_CONTROL else chunks, headers)
        response = connection.getresponse()
        reply = response.read()
        require_condition(response.status in (200, 202), f"the put gets {response.status} {reply!r}")
        start_time = time.monotonic()
        try:
            connection.request("POST", f"{get_channel_path()}/messages", reply, headers)
            connection.getresponse().read()
        except (OSError, http.client.HTTPException) as error:
            summary = f"after upload {index + 1} ({len(content)} bytes), the next post fails with {error!r} after {time.monotonic() - start_time:.0f} s"
            require_promise(False, f"{summary}; the channel has {len(read_payloads(author))} posts")
    return f"each of {UPLOAD_COUNT} posts after an upload is answered"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

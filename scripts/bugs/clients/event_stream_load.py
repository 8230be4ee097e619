#!/usr/bin/env python3
"""Seeded load on server-sent events and keyed posts through nginx: event_stream_load.py SEED DURATION_S.

Three authors post through proxies and retry with their keys. Readers resume from Last-Event-ID, through nginx with HTTP/1.0 and with HTTP/1.1.
All nodes but the contact are killed, stopped, paused and disconnected. Each reader must get each author's posts once and in order.
"""

from __future__ import annotations

import base64
import http.client
import json
import random
import sys
import threading
import time
from collections import Counter

from clients_support import get_channel_path, poll_condition, require_promise, run_case
from cluster import LOOPBACK_HOST, Cluster
from proxy_support import ReverseProxy

SEED, DURATION_S = int(sys.argv[1]), float(sys.argv[2])
CHANNELS = ("crew", "jobs")
REQUEST_ERRORS = (OSError, http.client.HTTPException)


def run_author(proxy: ReverseProxy, deadline: float, posts: list[tuple[str, str]]) -> None:
    generator = random.Random(f"{SEED}{proxy.node.name}")
    connection = http.client.HTTPConnection(LOOPBACK_HOST, proxy.port, timeout=2)
    while time.monotonic() < deadline:
        channel, text = generator.choice(CHANNELS), f"{proxy.node.name}-{len(posts)}"
        payload = f"{text}\r\n\ndata: ".encode() + generator.randbytes(generator.choice([0, 100, 20_000]))
        headers, status = {**proxy.node.get_authorization_header(), "Idempotency-Key": text}, 0
        while status not in (200, 202):
            time.sleep(0.03)
            try:
                connection.request("POST", f"{get_channel_path(channel)}/messages?timeout_ms=500", payload, headers)
                response = connection.getresponse()
                response.read()
                status = response.status
            except REQUEST_ERRORS:
                connection.close()
        posts.append((channel, text))


def run_reader(proxy: ReverseProxy, path: str, texts: list[str], counts: Counter) -> None:
    headers = {"Accept": "text/event-stream"}
    while True:
        try:
            with proxy.open_response(path, headers, 7) as response:
                counts[response.status] += 1
                fields: dict[bytes, bytes] = {}
                while response.status == 200 and (line := response.readline()).endswith(b"\n"):
                    if line != b"\n":
                        name, _, value = line[:-1].partition(b": ")
                        fields[name] = value
                    elif b"data" in fields:
                        texts.append(base64.b64decode(json.loads(fields.pop(b"data"))["payload"]).split(b"\r")[0].decode())
                        headers["Last-Event-ID"] = fields[b"id"].decode()
                        if random.random() < 0.005:
                            break
        except REQUEST_ERRORS as error:
            counts[type(error).__name__] += 1
        time.sleep(0.3)


def run_scenario(cluster: Cluster) -> str:
    _, *nodes = cluster.start_nodes([CHANNELS] * 5)
    deadline = time.monotonic() + DURATION_S
    posts: dict[str, list[tuple[str, str]]] = {node.name: [] for node in nodes[:3]}
    authors = [threading.Thread(target=run_author, args=[ReverseProxy(node), deadline, posts[node.name]], daemon=True) for node in nodes[:3]]
    readers: list[tuple[str | None, list[str]]] = []
    counts: Counter = Counter()
    for node in nodes[2:]:
        for version in ("1.0", "1.1"):
            proxy = ReverseProxy(node, f"proxy_buffering off; proxy_http_version {version};")
            for channel in (CHANNELS[0], None):
                readers.append((channel, []))
                path = f"{get_channel_path(channel) if channel else '/v1'}/messages"
                threading.Thread(target=run_reader, args=[proxy, path, readers[-1][1], counts], daemon=True).start()
    for author in authors:
        author.start()
    generator = random.Random(SEED)
    while time.monotonic() < deadline:
        time.sleep(generator.uniform(1, 4))
        node = generator.choice(nodes)
        begin, end = generator.choice([
            (node.kill_process, node.start_process),
            (node.stop_process, node.start_process),
            (node.pause_process, node.resume_process),
            (lambda: node.set_online(False), lambda: node.set_online(True)),
        ])
        begin()
        counts["faults"] += 1
        time.sleep(generator.uniform(0, 4))
        end()
    for author in authors:
        author.join()

    def count_wrong_feeds() -> int:
        return sum(
            [text for text in texts if text.startswith(f"{name}-")] != [text for post_channel, text in feed if channel in (None, post_channel)]
            for channel, texts in readers
            for name, feed in posts.items()
        )

    poll_condition(lambda: count_wrong_feeds() == 0, 60)
    summary = f"seed {SEED}: {sum(map(len, posts.values()))} posts, {len(readers)} readers, {count_wrong_feeds()} wrong feeds, {dict(counts)}"
    require_promise(count_wrong_feeds() == 0, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

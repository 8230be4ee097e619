#!/usr/bin/env python3
"""Upgrades a fleet of real processes in two halves, posts on both, and checks that it converges without loss."""

import argparse
import base64
import json
import random
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))

from cluster import REQUEST_TIMEOUT_S, Cluster, JsonObject, Node, require_condition, start_processes, wait_for_condition

# Release 0.1.0 accepted the last name, which is not in NFC.
CHANNELS = ("jobs", "chat", "Ri\u0304ga")
HALF_SIZE = 4


@dataclass(frozen=True)
class Post:
    author: Node
    channel: str
    key: str
    payload: bytes
    message_id: str
    is_upgraded: bool


def get_channel_path(channel: str) -> str:
    return f"/v1/channels/{quote(channel, safe='')}"


def read_messages(node: Node, path: str) -> list[JsonObject]:
    return [json.loads(line) for line in node.call_api("GET", path).body.splitlines()]


class UpgradeCheck:
    def __init__(self, options: argparse.Namespace, cluster: Cluster) -> None:
        self._options = options
        self._cluster = cluster
        self._generator = random.Random(options.seed)
        self._channels = list(CHANNELS)
        self._posts: list[Post] = []
        self._upgraded_nodes: list[Node] = []

    def run_check(self) -> None:
        nodes = self._add_nodes(2 * HALF_SIZE, contact_count=2)
        self._cluster.launcher = self._options.new_launcher
        # A release after 0.1.0 has normalized the names.
        self._channels = list(nodes[0].get_status()["channels"])
        self._save_posts(nodes, "before the upgrade")
        # Each half has one of the two contacts.
        for half, phase in ((nodes[0::2], "half upgraded"), (nodes[1::2], "upgraded")):
            for node in half:
                self._upgrade_node(node)
            self._save_posts(nodes, phase)
        start_time = time.monotonic()
        nodes += self._add_nodes(1, follow_query="?exact=true")
        wait_for_condition(lambda: all(map(self._is_complete, nodes)), "every node catches up")
        print(f"converged {time.monotonic() - start_time:.1f} s after the last post, with one new device")
        for node in nodes:
            self._check_messages(node)
        print(f"passed: {len(nodes)} nodes hold all {len(self._posts)} posts, once and in order")

    def _add_nodes(self, node_count: int, contact_count: int = 0, follow_query: str = "") -> list[Node]:
        nodes = self._cluster.enroll_nodes([[]] * node_count, contact_count)
        start_processes(nodes)
        for node in nodes:
            for channel in self._channels:
                node.call_api("PUT", get_channel_path(channel) + follow_query)
        return nodes

    def _post_message(self, node: Node, channel: str, expected_state: str) -> None:
        key, payload = f"key-{len(self._posts)}", self._generator.randbytes(self._generator.choice([10, 1000, 30_000]))
        path = f"{get_channel_path(channel)}/messages?wait={expected_state}&timeout_ms={(REQUEST_TIMEOUT_S - 5) * 1000:.0f}"
        reply = json.loads(node.call_api("POST", path, payload, {"Idempotency-Key": key}).body)
        require_condition(reply["state"] in (expected_state, "saved"), f"{node.name} saves in {channel}")
        self._posts.append(Post(node, channel, key, payload, reply["id"], node in self._upgraded_nodes))

    def _save_posts(self, nodes: list[Node], phase: str) -> None:
        start_time = time.monotonic()
        for _ in range(self._options.posts):
            for node in nodes:
                self._post_message(node, self._generator.choice(self._channels), "saved")
        print(f"{phase}: each node saved {self._options.posts} posts, in {time.monotonic() - start_time:.1f} s")

    def _upgrade_node(self, node: Node) -> None:
        """Stops or kills the node with unsaved posts. Offline, the new release must have all that the old one had."""
        node.call_api("POST", "/v1/disconnect")
        for channel in self._channels:
            self._post_message(node, channel, "stored")
        paths = [f"{get_channel_path(channel)}/messages" for channel in self._channels]
        old_streams = {path: read_messages(node, path) for path in paths}
        if len(self._upgraded_nodes) % 2 == 0:
            node.stop_process()
        node.restart_process(offline=True)
        self._upgraded_nodes.append(node)
        for path, old_stream in old_streams.items():
            stream = read_messages(node, path)
            is_kept = all(old.items() <= new.items() for old, new in zip(old_stream, stream, strict=False))
            require_condition(is_kept and len(stream) >= len(old_stream), f"{node.name} keeps {path}")
            for message in old_stream[::7]:
                remainder = read_messages(node, f"{path}?cursor={message['cursor']}")
                require_condition(remainder == stream[message["offset"] :], f"cursor {message['cursor']} resumes")
        for post in self._posts:
            if post.author is node:
                path = f"{get_channel_path(post.channel)}/messages?wait=stored"
                reply = json.loads(node.call_api("POST", path, post.payload, {"Idempotency-Key": post.key}).body)
                require_condition(reply["id"] == post.message_id, f"a retry of {post.key} returns its first id")
        node.call_api("POST", "/v1/connect")

    def _is_complete(self, node: Node) -> bool:
        channels = node.get_status()["channels"].values()
        is_idle = all(channel["caughtUp"] and channel["unsavedCount"] == 0 for channel in channels)
        return is_idle and sum(channel["messageCount"] for channel in channels) >= len(self._posts)

    def _check_messages(self, node: Node) -> None:
        stream = read_messages(node, "/v1/messages")
        actual = sorted((message["channel"], message["id"], base64.b64decode(message["payload"])) for message in stream)
        expected = sorted((post.channel, post.message_id, post.payload) for post in self._posts)
        require_condition(actual == expected, f"{node.name} has each post once")
        indexes = {message["id"]: index for index, message in enumerate(stream)}
        last_indexes: dict[tuple[Node, str | None], int] = {}
        for post in self._posts:
            # Only posts of the new release have an order across channels.
            for scope in (post.channel, None) if post.is_upgraded else (post.channel,):
                is_ordered = indexes[post.message_id] > last_indexes.get((post.author, scope), -1)
                require_condition(is_ordered, f"{node.name} delivers {post.message_id} in order")
                last_indexes[post.author, scope] = indexes[post.message_id]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_launcher", type=lambda text: Path(text).absolute(), help="baltic of the earlier release")
    default_launcher = Path(__file__).resolve().parents[2] / "baltic"
    parser.add_argument("--new-launcher", type=lambda text: Path(text).absolute(), default=default_launcher)
    parser.add_argument("--posts", type=int, default=30, help="posts of each node in each phase")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with Cluster(options.old_launcher) as cluster:
        cluster.retried_statuses = {429}  # A migrated store must not answer 503 `damaged`.
        UpgradeCheck(options, cluster).run_check()


if __name__ == "__main__":
    main()

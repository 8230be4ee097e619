"""A small deployment for one directed case, and the operations of its users."""

from __future__ import annotations

import contextlib
import fcntl
import os
import random
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..clients import hash_payload, read_stream, send_request
from ..delivery_checks import CATCH_UP_LIMIT_S
from ..nodes import Node, NodeConfig
from ..record import Event, Recorder

CHANNEL = "crew"
MESSAGES_PATH = f"/v1/channels/{CHANNEL}/messages"
# The limit of promise 4.
LINK_LIMIT_S = 30
POLL_INTERVAL_S = 0.2
EXT4_IMAGE_SIZE = 128 << 20
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


class Violation(Exception):
    pass


def require_condition(condition: object, description: str) -> None:
    if not condition:
        raise Violation(description)


def wait_until(predicate: Callable[[], object], timeout_s: float, description: str) -> float:
    """Returns the elapsed seconds."""
    start_time = time.monotonic()
    while not predicate():
        require_condition(time.monotonic() - start_time < timeout_s, f"not within {timeout_s} s: {description}")
        time.sleep(POLL_INTERVAL_S)
    return time.monotonic() - start_time


class CaseNode(Node):
    member_id = ""
    uses_ext4 = False

    @property
    def data_directory(self) -> Path:
        return self._data_directory

    @property
    def store_directory(self) -> Path:
        return self._store_directory

    def _mount_disk(self) -> None:
        if not self.uses_ext4:
            super()._mount_disk()
            return
        image_path = self._data_directory.with_suffix(".img")
        if not image_path.exists():
            image_path.touch()
            os.truncate(image_path, EXT4_IMAGE_SIZE)
            subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
        subprocess.run(["mount", "-n", "-o", "loop", image_path, self._data_directory], check=True)

    def unmount_disk(self) -> None:
        subprocess.run(["umount", "-n", self._data_directory], check=True)

    def send_signal(self, signal_number: int) -> None:
        assert self._process is not None
        self._process.send_signal(signal_number)

    def cut_power(self) -> None:
        """Drops the unsynced writes of a paused node on ext4, kills it, and mounts its disk again."""
        control_path = self._data_directory / "unsynced"
        control_path.write_text("unsynced")
        descriptor = os.open(self._data_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.kill_process()
        self.unmount_disk()
        self._mount_disk()
        require_condition(not control_path.exists() or not control_path.read_text(), "an unsynced write survived")
        control_path.unlink(missing_ok=True)

    def stop_process(self) -> None:
        assert self._process is not None
        self.update_state(running=False)
        self.send_signal(signal.SIGTERM)
        self._process.wait(LINK_LIMIT_S)

    def restart_process(self, offline: bool = False) -> None:
        self.kill_process()
        self.start_process(offline)
        wait_until(self.get_status, LINK_LIMIT_S, f"node {self.index} responds")

    def send_request(self, method: str, path: str, body: bytes | None = None, key: str | None = None) -> Event:
        result = send_request(self, method, path, body, key)
        if path != "/v1/status":
            self.recorder.add_event("request", method=method, path=path, **result)
        return result

    def get_status(self) -> Event:
        """Returns an empty dictionary if the node does not respond."""
        result = self.send_request("GET", "/v1/status")
        return dict(result["body"]) if result["status"] == 200 else {}

    def get_channel_status(self) -> Event:
        return dict(self.get_status()["channels"][CHANNEL])

    def get_peer_ids(self) -> set[str]:
        return {link["peer"] for link in self.get_status()["links"]}

    def get_log_directory(self) -> Path:
        return self._store_directory / f"channel-{self.get_channel_status()['id']}"

    def get_post_state(self, message_id: str) -> str | None:
        result = self.send_request("GET", f"{MESSAGES_PATH}/{message_id}")
        return str(result["body"]["state"]) if result["status"] == 200 else None

    def read_messages(self, query: str = "") -> list[Event]:
        result = read_stream(self, CHANNEL, query)
        require_condition(result["complete"], f"a read of node {self.index} failed with {result.get('error')}")
        return list(result["messages"])

    def read_ids(self) -> list[str]:
        return [message["id"] for message in self.read_messages()]


class Fleet:
    def __init__(self, seed: int, launcher: Path, output_directory: Path) -> None:
        output_directory.mkdir(parents=True)
        self.generator = random.Random(seed)
        self.nodes: list[CaseNode] = []
        self.output_directory = output_directory
        # For each author, the id and payload hash of each post that was confirmed as stored, in the author's order.
        self.posts_by_author: dict[str, list[tuple[str, str]]] = {}
        self._launcher = launcher
        self._recorder = Recorder(output_directory / "record.jsonl")

    def close(self) -> None:
        with contextlib.closing(self._recorder):
            for node in self.nodes:
                node.kill_process()
            for node in self.nodes:
                node.unmount_disk()

    def record_statuses(self) -> None:
        for node in self.nodes:
            self._recorder.add_event("status", node=node.index, body=node.get_status())

    def get_library_directory(self) -> Path:
        """The launcher is in a checkout, or in bin/ of a release."""
        checkout_directory = self._launcher.parent / "baltic-cli" / "target" / "baltic" / "lib"
        return checkout_directory if checkout_directory.exists() else self._launcher.parent.parent / "lib"

    def run_command(self, *arguments: str | Path, check: bool = True) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self._launcher, *arguments], check=check, capture_output=True, text=True, timeout=120)

    def add_node(
        self,
        device_class: str = "laptop",
        firewall: str = "cone",
        follows: bool = True,
        authority_name: str = "authority",
        uses_ext4: bool = False,
    ) -> CaseNode:
        """Starts a node whose contacts are the public nodes that were added before it."""
        authority_directory = self.output_directory / authority_name
        if not authority_directory.exists():
            self.run_command("deployment", "create", authority_directory)
        config = NodeConfig(len(self.nodes), device_class, firewall, (CHANNEL,) if follows else ())
        node = CaseNode(config, self._launcher, self.output_directory, self._recorder)
        node.uses_ext4 = uses_ext4
        node.contacts = [other.config for other in self.nodes if other.config.firewall == "public"]
        node.enroll_device(authority_directory)
        self.nodes.append(node)
        node.restart_process()
        node.member_id = node.get_status()["id"]
        return node

    def add_laptops(self, count: int, follows: bool = True, uses_ext4: bool = False) -> list[CaseNode]:
        """The first is a contact."""
        firewalls = ["public"] + ["cone"] * (count - 1)
        return [self.add_node("laptop", firewall, follows, uses_ext4=uses_ext4) for firewall in firewalls]

    def try_post(self, author: CaseNode, size: int, query: str = "wait=stored", key: str | None = None) -> Event:
        payload = self.generator.randbytes(size)
        result = author.send_request("POST", f"{MESSAGES_PATH}?{query}", payload, key)
        if result["status"] in (200, 202):
            self.posts_by_author.setdefault(author.member_id, []).append((result["body"]["id"], hash_payload(payload)))
        return result

    def store_post(self, author: CaseNode, size: int = 1000, key: str | None = None) -> str:
        result = self.try_post(author, size, key=key)
        require_condition(result["status"] in (200, 202), f"a post failed: {result}")
        return str(result["body"]["id"])

    def save_posts(self, author: CaseNode, count: int, size: int = 1000) -> None:
        message_ids = [self.store_post(author, size) for _ in range(count)]
        self.wait_until_saved(author, message_ids[-1])

    def wait_until_saved(self, author: CaseNode, message_id: str) -> float:
        description = f"{message_id} of node {author.index} is saved"
        return wait_until(lambda: author.get_post_state(message_id) == "saved", CATCH_UP_LIMIT_S, description)

    @contextlib.contextmanager
    def post_continuously(self, authors: list[CaseNode]) -> Iterator[list[Event]]:
        """Yields a growing list of results. Each author posts until the block ends or a request fails."""
        results: list[Event] = []
        stop_event = threading.Event()

        def post_messages(author: CaseNode) -> None:
            while not stop_event.is_set():
                size = self.generator.choice([40, 1000, 8000])
                result = self.try_post(author, size, self.generator.choice(["wait=stored", "timeout_ms=1000"]))
                if result["status"] not in (200, 202):
                    return
                results.append(result)

        with ThreadPoolExecutor(len(authors)) as executor:
            futures = [executor.submit(post_messages, author) for author in authors]
            try:
                yield results
            finally:
                stop_event.set()
            for future in futures:
                future.result()

    def wait_until_complete(self, nodes: list[CaseNode]) -> float:
        """Requires every confirmed post in each stream within 60 s: once, with its payload, in its author's order."""
        expected_posts = {post for posts in self.posts_by_author.values() for post in posts}
        streams: dict[CaseNode, list[tuple[str, str]]] = {}

        def has_all_posts(node: CaseNode) -> bool:
            status = node.get_channel_status()
            if node not in streams and status["caughtUp"] and status["messageCount"] >= len(expected_posts):
                result = read_stream(node, CHANNEL)
                stream = [(message["id"], message["payload_hash"]) for message in result["messages"]]
                if result["complete"] and expected_posts <= set(stream):
                    streams[node] = stream
            return node in streams

        description = f"nodes {[node.index for node in nodes]} have {len(expected_posts)} posts"
        elapsed_s = wait_until(lambda: all([*map(has_all_posts, nodes)]), CATCH_UP_LIMIT_S, description)
        for node, stream in streams.items():
            require_condition(len(set(stream)) == len(stream), f"node {node.index} has a duplicate")
            for author, posts in self.posts_by_author.items():
                post_set = set(posts)
                is_ordered = [post for post in stream if post in post_set] == posts
                require_condition(is_ordered, f"node {node.index} has reordered the posts of {author}")
        return elapsed_s

    def start_branch(self, author: CaseNode) -> None:
        """After the loss of its disk, the author's later posts have no order relative to its earlier ones."""
        branch_name = f"{author.member_id}/{len(self.posts_by_author)}"
        self.posts_by_author[branch_name] = self.posts_by_author.pop(author.member_id)

#!/usr/bin/env python3
"""Audits a private channel on 10 real node processes, under kills and the removal of a member during a partition.

1. No disk or log, and no HTTP response of a non-member, contains a private plaintext.
2. The removed member reads no post whose author knew of the removal.
3. Each remaining member reads every saved post, once and in its author's order.

It needs root, iproute2 and nftables, and runs in network and mount namespaces of its own.

Exit codes: 0 no violation, 1 a violation, 2 invalid usage.
"""

from __future__ import annotations

import argparse
import base64
import contextlib
import json
import os
import sys
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from audit.cases.fleet import LINK_LIMIT_S, MESSAGES_PATH, CaseNode, Fleet, require_condition, wait_until
from audit.delivery_checks import CATCH_UP_LIMIT_S
from audit.network import partition_network
from audit.nodes import HTTP_BASE_PORT
from audit.record import Event
from audit_promises import enter_namespaces

POSTS_PER_BATCH = 5
PADDING_SIZES = [0, 1000, 8000]
# The longer extension lets the links across the partition time out.
PARTITION_EXTENSIONS_S = [0, 45]


@dataclass(frozen=True)
class Post:
    author: CaseNode
    message_id: str
    marker: bytes
    payload: bytes
    is_removal_known: bool


def fetch_response(node: CaseNode, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    with node.open_request(method, path, body, timeout_s=LINK_LIMIT_S) as (response, _):
        node.recorder.add_event("request", node=node.index, method=method, path=path, status=response.status)
        return response.status, response.read()


def fetch_json(node: CaseNode, method: str, path: str, body: bytes | None = None) -> Event:
    status, content = fetch_response(node, method, path, body)
    require_condition(status < 300, f"{method} {path} on node {node.index} returned {status}: {content!r}")
    return dict(json.loads(content or b"{}"))


def contains_marker(content: bytes, marker: bytes) -> bool:
    """Matches marker as raw bytes, in hexadecimal, and in base64 at each of the three alignments."""
    base64_encodings = [base64.b64encode(marker[offset:])[:-4] for offset in range(3)]
    return any(encoding in content for encoding in [marker, marker.hex().encode(), *base64_encodings])


def find_post_ids(content: bytes, posts: Iterable[Post]) -> list[str]:
    return [post.message_id for post in posts if contains_marker(content, post.marker)]


def read_data_directory(node: CaseNode) -> bytes:
    contents = []
    for path in node.data_directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # A running node renames its temporary files.
            if path.is_file():
                contents.append(path.read_bytes())
    return b"".join(contents)


class PrivateChannelAudit:
    """Each side of the partition has a contact, two members, a non-member that follows, and one that does not."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.posts: list[Post] = []
        self.non_members = [fleet.add_node("laptop", firewall) for firewall in ["public"] * 2 + ["cone"] * 4]
        self.following_non_members = self.non_members[2:4]
        self.administrator = fleet.add_node("laptop")
        self.removed_member = fleet.add_node("laptop")
        self.informed_member = fleet.add_node("phone")
        self.uninformed_member = fleet.add_node("phone")
        self.administrator_side = [node.index for node in fleet.nodes[::2]]
        self.remaining_members = [self.administrator, self.informed_member, self.uninformed_member]
        self.initial_members = [*self.remaining_members, self.removed_member]
        self.channel: str = fetch_json(self.administrator, "PUT", "/v1/private-channels/hr")["channel"]
        self.channel_path = f"/v1/channels/{self.channel}"
        self.control_marker = self.generate_marker()

    def run_scenario(self) -> str:
        """Raises an exception on a violation, and otherwise returns the measurements."""
        partition_extension_s = self.fleet.generator.choice(PARTITION_EXTENSIONS_S)
        self.set_up_channel()
        initial_posts = self.save_posts(self.initial_members)
        self.wait_until_delivered(self.initial_members)
        with partition_network(self.administrator_side, self.administrator.recorder):
            fetch_json(self.administrator, "DELETE", f"{self.channel_path}/members/{self.removed_member.member_id}")
            self.post_until_removal_is_known(self.informed_member)
            self.save_posts(self.initial_members)
            self.restart_member_and_holder(self.informed_member)
            self.restart_member_and_holder(self.fleet.generator.choice([self.uninformed_member, self.removed_member]))
            time.sleep(partition_extension_s)
            self.check_partition(self.save_posts(self.initial_members))
            self.check_confidentiality()
            # These two alone have the new key, so uninformed_member must get its grant from a non-member.
            self.administrator.kill_process()
            self.informed_member.kill_process()
        removal_delay_s = self.post_until_removal_is_known(self.uninformed_member)
        self.save_posts([self.uninformed_member])
        self.wait_until_delivered([self.uninformed_member])
        self.administrator.restart_process()
        self.informed_member.restart_process()
        self.save_posts(self.remaining_members)
        self.check_claims(initial_posts)
        for node in self.initial_members:
            node.restart_process()
        self.check_claims(initial_posts)
        informed_count = sum(post.is_removal_known for post in self.posts)
        return (
            f"{len(self.posts)} saved posts, {informed_count} by authors that knew of the removal, "
            f"which crossed the healed partition in {removal_delay_s:.1f} s ({partition_extension_s=})"
        )

    def set_up_channel(self) -> None:
        for node in self.initial_members + self.following_non_members:
            fetch_json(node, "PUT", self.channel_path)
        for node in self.initial_members[1:]:
            fetch_json(self.administrator, "PUT", f"{self.channel_path}/members/{node.member_id}")
        expected_ids = {node.member_id for node in self.initial_members}
        wait_until(
            lambda: all(set(self.get_roster(node)["members"]) == expected_ids for node in self.initial_members),
            CATCH_UP_LIMIT_S,
            "each member has the roster",
        )
        fetch_json(self.administrator, "POST", MESSAGES_PATH, self.control_marker)
        wait_until(
            lambda: all(node.read_ids() for node in self.fleet.nodes), CATCH_UP_LIMIT_S, "each node has control_marker"
        )

    def generate_marker(self) -> bytes:
        return self.fleet.generator.randbytes(16).hex().encode()

    def get_roster(self, node: CaseNode) -> Event:
        return fetch_json(node, "GET", f"{self.channel_path}/members")

    def is_removal_known(self, node: CaseNode) -> bool:
        return self.removed_member.member_id in self.get_roster(node)["formerMembers"]

    def store_post(self, author: CaseNode) -> Post:
        # A restart that discards the removal does not exempt the author's later posts.
        was_removal_known = any(post.is_removal_known for post in self.posts if post.author is author)
        is_removal_known = was_removal_known or self.is_removal_known(author)
        marker = self.generate_marker()
        payload = marker + self.fleet.generator.randbytes(self.fleet.generator.choice(PADDING_SIZES))
        message_id = fetch_json(author, "POST", f"{self.channel_path}/messages?wait=stored", payload)["id"]
        author.recorder.add_event(
            "private_post", node=author.index, id=message_id, marker=marker.decode(), is_removal_known=is_removal_known
        )
        self.posts.append(Post(author, message_id, marker, payload, is_removal_known))
        return self.posts[-1]

    def post_until_removal_is_known(self, author: CaseNode) -> float:
        description = f"node {author.index} knows of the removal"
        return wait_until(lambda: self.store_post(author).is_removal_known, CATCH_UP_LIMIT_S, description)

    def get_post_status(self, post: Post) -> Event:
        return fetch_json(post.author, "GET", f"{self.channel_path}/messages/{post.message_id}")

    def wait_until_saved(self, post: Post) -> None:
        description = f"{post.message_id} of node {post.author.index} is saved"
        wait_until(lambda: self.get_post_status(post)["state"] == "saved", CATCH_UP_LIMIT_S, description)

    def save_posts(self, authors: list[CaseNode]) -> list[Post]:
        """A saved post implies that its author's earlier posts are saved too."""
        posts = [self.store_post(author) for _ in range(POSTS_PER_BATCH) for author in authors]
        for post in posts:
            self.wait_until_saved(post)
        return posts

    def restart_member_and_holder(self, member: CaseNode) -> None:
        """Sends SIGKILL to member, directly after a post, and to a non-member that holds its saved posts."""
        holder_ids = self.get_post_status(self.save_posts([member])[-1])["holders"]
        holder = self.fleet.generator.choice([node for node in self.non_members if node.member_id in holder_ids])
        self.store_post(member)
        member.kill_process()
        holder.kill_process()
        member.restart_process(offline=True)
        self.store_post(member)  # Without a peer, the choice of the key depends on the disk alone.
        fetch_json(member, "POST", "/v1/connect")
        holder.restart_process()

    def read_stream(self, node: CaseNode) -> list[tuple[str, bytes]]:
        status, content = fetch_response(node, "GET", f"{self.channel_path}/messages")
        require_condition(status == 200, f"a read of node {node.index} returned {status}: {content[:200]!r}")
        messages = map(json.loads, filter(None, content.splitlines()))
        return [(message["id"], base64.b64decode(message["payload"])) for message in messages]

    def find_missing_posts(self, node: CaseNode) -> list[Post]:
        stream = set(self.read_stream(node))
        return [post for post in self.posts if (post.message_id, post.payload) not in stream]

    def wait_until_delivered(self, nodes: list[CaseNode]) -> None:
        """Checks claim 3."""
        description = f"nodes {[node.index for node in nodes]} read {len(self.posts)} posts"
        wait_until(lambda: not any(map(self.find_missing_posts, nodes)), CATCH_UP_LIMIT_S, description)
        for node in nodes:
            message_ids = [message_id for message_id, _ in self.read_stream(node)]
            require_condition(len(message_ids) == len(self.posts), f"node {node.index} has an unexpected message")
            for author in self.initial_members:
                indexes = [message_ids.index(post.message_id) for post in self.posts if post.author is author]
                require_condition(indexes == sorted(indexes), f"node {node.index} has reordered author {author.index}")

    def read_api(self, node: CaseNode) -> bytes:
        """Includes error bodies. The streams stop at a message without a key, but the history continues after it."""
        suffixes = ["messages", "history?limit=1000", "history?limit=1000&preview=true", "members"]
        paths = [f"{self.channel_path}/{suffix}" for suffix in suffixes]
        paths += ["/v1/messages", MESSAGES_PATH, "/v1/posts?state=stored", "/v1/status", "/metrics"]
        return b"".join(fetch_response(node, "GET", path)[1] for path in paths)

    def check_partition(self, posts: list[Post]) -> None:
        """Positive controls: the partition is effective, and the checks of claims 2 and 3 detect its effects."""
        require_condition(not self.is_removal_known(self.uninformed_member), "the removal crossed the partition")
        informed_posts = {post for post in posts if post.is_removal_known}
        require_condition(
            informed_posts and informed_posts <= set(self.find_missing_posts(self.uninformed_member)),
            "find_missing_posts does not report the posts of the other side",
        )
        readable_posts = [post for post in posts if post.author is self.uninformed_member]
        wait_until(
            lambda: len(find_post_ids(self.read_api(self.removed_member), readable_posts)) == POSTS_PER_BATCH,
            CATCH_UP_LIMIT_S,
            "removed_member reads the posts of uninformed_member",
        )

    def check_content(self, source_name: str, content: bytes, control_marker: bytes, posts: list[Post]) -> None:
        require_condition(contains_marker(content, control_marker), f"{source_name} lacks {control_marker!r}")
        leaked_ids = find_post_ids(content, posts)
        require_condition(not leaked_ids, f"{source_name} contains the plaintexts of {leaked_ids}")

    def check_confidentiality(self) -> None:
        """Checks claim 1. A log has no open-channel payload either, so its positive control is the API's address."""
        for node in self.fleet.nodes:
            self.check_content(f"disk {node.index}", read_data_directory(node), self.control_marker, self.posts)
            log_path = self.fleet.output_directory / f"node-{node.index}.log"
            api_address = f"127.0.0.1:{HTTP_BASE_PORT + node.index}".encode()
            self.check_content(log_path.name, log_path.read_bytes(), api_address, self.posts)
        for node in self.non_members:
            self.check_content(f"the API of node {node.index}", self.read_api(node), self.control_marker, self.posts)

    def check_removal(self, initial_posts: list[Post]) -> None:
        """Checks claim 2."""
        informed_posts = [post for post in self.posts if post.is_removal_known]
        content = self.read_api(self.removed_member)
        self.check_content("the API of removed_member", content, initial_posts[0].marker, informed_posts)
        status, _ = fetch_response(self.removed_member, "POST", f"{self.channel_path}/messages", b"rejected")
        require_condition(status == 403, f"a post of removed_member returned {status}, expected 403")

    def get_ciphertext_count(self, node: CaseNode) -> int:
        return int(fetch_json(node, "GET", "/v1/status")["channels"][self.channel]["messageCount"])

    def check_claims(self, initial_posts: list[Post]) -> None:
        self.wait_until_delivered(self.remaining_members)
        carriers = [self.removed_member, *self.following_non_members]
        wait_until(
            lambda: all(self.get_ciphertext_count(node) == len(self.posts) for node in carriers),
            CATCH_UP_LIMIT_S,
            f"each non-member that follows the channel has {len(self.posts)} ciphertexts",
        )
        self.check_confidentiality()
        self.check_removal(initial_posts)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[2] / "baltic")
    parser.add_argument("--in-namespaces", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    if arguments.output_directory.exists():
        parser.error(f"output_directory {arguments.output_directory} exists already")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    os.environ["BALTIC_LAN_DISCOVERY"] = "off"
    enter_namespaces(arguments)
    fleet = Fleet(arguments.seed, arguments.launcher.resolve(), arguments.output_directory.resolve())
    with contextlib.closing(fleet):
        try:
            print(f"PASSED: {PrivateChannelAudit(fleet).run_scenario()}")
        finally:
            fleet.record_statuses()
    return 0


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Runs authors that each make one random call after another, often within milliseconds, and checks every reply against a sequential model.

Usage: session_load.py SEED [OPTIONS]; --help lists them.
Operations: post, lines, retry, conflict, state, follow, unfollow, evict, sync, disconnect, connect, sleep, kill, stop, read.
After a complete sync: wipe, restore, lose_state, lose_outbox; with --unsaved-losses at any time. A name that is repeated is chosen more often.
Each author has one client, so its posts have a total order. Exit code: 0 without a violation, 1 with one, 2 for a setup failure.
"""

from __future__ import annotations

import argparse
import base64
import collections
import json
import random
import shutil
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

from audit_client import create_private_channel, decode_message, get_channel_path
from cluster import CheckError, map_concurrently
from netlab import Lab, LabNode, start_connected
from record_support import require_promise, run_reduced_case
from shaper import LinkProfile, attach_shaper

DEFAULT_OPERATIONS = "post,post,post,post,post,lines,retry,retry,conflict,state,state,follow,follow,follow,unfollow,evict,sync,disconnect,connect,sleep,read,read,kill"
OPEN_CHANNELS = ["c0", "c1", "c2"]
parser = argparse.ArgumentParser()
parser.add_argument("seed", type=int)
parser.add_argument("--duration", type=float, default=90)
parser.add_argument("--operations", default=DEFAULT_OPERATIONS)
parser.add_argument("--options", default="normal,normal,high,paused,on-demand,max_bytes,since", help="the options that a follow selects from")
parser.add_argument("--size", type=int, default=200)
parser.add_argument("--authors", type=int, default=3)
parser.add_argument("--delay-ms", type=int, default=0, help="each way, at the NAT of each author")
parser.add_argument("--private", action="store_true")
parser.add_argument("--unsaved-losses", action="store_true")
parser.add_argument("--holder-faults", action="store_true")
parser.add_argument("--holder-launcher", help="the release of two of the four holders")
parser.add_argument("--out", type=Path, help="receives the calls of each author, and the nodes' logs")
OPTIONS = parser.parse_args()
START_TIME = time.monotonic()
VIOLATIONS: dict[str, list[str]] = collections.defaultdict(list)
POSTS: dict[str, Post] = {}


@dataclass
class Post:
    author: str
    index: int
    channel: str
    text: str
    payload: bytes
    disk_index: int
    key: str = ""
    id: str = ""
    saved_time: float | None = None
    may_be_lost: bool = False
    predecessor: Post | None = None


def get_time() -> float:
    return time.monotonic() - START_TIME


def report_violation(kind: str, node: LabNode, detail: str) -> None:
    VIOLATIONS[kind].append(f"{get_time():.2f} {node.name}: {detail}")


def read_stream(node: LabNode, channel: str | None, cursor: str = "") -> tuple[list[str], str]:
    """Returns the texts after cursor, with each 410 as <CODE>, and the next cursor."""
    path = "/v1/messages" if channel is None else f"{get_channel_path(channel)}/messages"
    texts = []
    for _ in range(500):
        response = node.send_request("GET", path + (f"?cursor={cursor}" if cursor else ""))
        if response.status != 200:
            reply = json.loads(response.body)
            texts.append(f"<{reply['code']}>")
            if response.status != 410:
                break
            cursor = reply.get("cursor", "") if reply["code"] != "offset_mismatch" else ""
            continue
        messages = [decode_message(json.loads(line)) for line in response.body.splitlines() if line.strip()]
        texts += [message["text"] for message in messages]
        cursor = messages[-1]["cursor"] if messages else cursor
        if not response.truncation:
            break
    return texts, cursor


def check_order(node: LabNode, channel: str | None, texts: list[str]) -> None:
    """Requires each author's order. In a channel, a jump needs a reported gap since that author's previous message."""
    last_posts, seen_texts, excused_authors = {}, set(), set()
    for text in texts:
        if text == "<offset_mismatch>":
            last_posts, seen_texts, excused_authors = {}, set(), {post.author for post in POSTS.values()}
        elif text == "<pruned>":
            excused_authors = {post.author for post in POSTS.values()}
        elif text in POSTS:
            post = POSTS[text]
            last = last_posts.get(post.author)
            if text in seen_texts:
                return report_violation("duplicate", node, f"{channel}: {text}")
            seen_texts.add(text)
            if post.may_be_lost:
                continue
            if last and last.index > post.index:
                return report_violation("order", node, f"{channel}: {text} follows {last.text}")
            if channel and post.author not in excused_authors and post.predecessor is not last:
                return report_violation("gap", node, f"{channel}: {text} follows {last and last.text}")
            excused_authors.discard(post.author)
            last_posts[post.author] = post


class Author:
    def __init__(self, node: LabNode, channels: list[str]) -> None:
        self.node, self.channels = node, channels
        self.random = random.Random(f"{OPTIONS.seed}-{node.name}")
        self.priorities = dict.fromkeys(channels, "normal")
        self.posts: list[Post] = []
        self.calls: list[str] = []
        self.disk_index = 0
        self.since_channels, self.cache_channels = set(), set()
        self.views = collections.defaultdict(lambda: ([], ""))
        self.backup = None

    def send_request(self, method: str, path: str, body: bytes | None = None, key: str = "") -> tuple[int, dict]:
        start_time = get_time()
        headers = {**self.node.get_authorization_header(), **({"Idempotency-Key": key} if key else {})}
        response = self.node.send_request(method, path, body, headers)
        self.calls.append(f"{start_time:.3f} +{get_time() - start_time:.3f} {method} {path} {key} {response.status} {response.body[:200].decode()}".strip())
        return response.status, json.loads(response.body or "{}")

    def create_post(self, channel: str) -> Post:
        text = f"{self.node.name}.{len(self.posts)}.{self.channels.index(channel)}"
        payload = text.encode() + b" " + base64.b64encode(self.random.randbytes(self.random.randrange(OPTIONS.size)))
        post = Post(self.node.name, len(self.posts), channel, text, payload, self.disk_index, text)
        self.posts.append(post)
        POSTS[text] = post
        return post

    def apply_reply(self, post: Post, status: int, reply: dict) -> None:
        if status not in (200, 202):
            return report_violation("error", self.node, f"{post.text}: {status} {reply}")
        if post.id not in ("", reply["id"]):
            report_violation("changed_id", self.node, post.text)
        post.id = reply["id"]
        if reply["state"] == "saved":
            post.saved_time = post.saved_time or get_time()
        elif post.saved_time and post.disk_index == self.disk_index:
            report_violation("stored_again", self.node, post.text)

    def send_post(self, post: Post) -> None:
        wait = self.random.choice(["stored", "saved"])
        self.apply_reply(post, *self.send_request("POST", f"{get_channel_path(post.channel)}/messages?wait={wait}&timeout_ms=100", post.payload, post.key))

    def select_post(self, posts: list[Post]) -> Post | None:
        return self.random.choice(posts[-5:] if self.random.random() < 0.5 else posts) if posts else None

    def run_post(self) -> None:
        if self.priorities:
            self.send_post(self.create_post(self.random.choice(sorted(self.priorities))))

    def run_lines(self) -> None:
        if self.priorities:
            channel = self.random.choice(sorted(self.priorities))
            posts = [self.create_post(channel) for _ in range(self.random.randrange(1, 20))]
            status, reply = self.send_request("POST", f"{get_channel_path(channel)}/lines?wait=stored", b"\n".join(post.payload for post in posts), posts[0].text)
            if status not in (200, 202):
                return report_violation("error", self.node, f"lines: {status} {reply}")
            for index, post in enumerate(posts):
                post.key, post.id = f"{posts[0].text}/{index}", reply["ids"][index]

    def run_retry(self) -> None:
        if post := self.select_post([post for post in self.posts if post.channel in self.priorities and not post.may_be_lost]):
            self.send_post(post)

    def run_conflict(self) -> None:
        if post := self.select_post([post for post in self.posts if post.channel in self.priorities and post.disk_index == self.disk_index]):
            status, reply = self.send_request("POST", f"{get_channel_path(post.channel)}/messages?wait=stored", b"conflict", post.key)
            if status != 422:
                report_violation("conflict_accepted", self.node, f"{post.text}: {status} {reply}")

    def run_state(self) -> None:
        if post := self.select_post([post for post in self.posts if post.id and post.disk_index == self.disk_index]):
            self.apply_reply(post, *self.send_request("GET", f"{get_channel_path(post.channel)}/messages/{quote(post.id)}"))

    def follow_channel(self, channel: str, option: str) -> None:
        priority = "normal" if option in ("max_bytes", "since") else option
        query = {"max_bytes": f"&max_bytes={8 << 20}", "since": f"&since={int(time.time() * 1000)}"}.get(option, "")
        self.since_channels |= {channel} if option == "since" else set()
        self.cache_channels |= {channel} if option == "max_bytes" else set()
        status, reply = self.send_request("PUT", f"{get_channel_path(channel)}?priority={priority}{query}")
        self.priorities[channel] = priority
        if status >= 300:
            report_violation("error", self.node, f"follow: {status} {reply}")

    def run_follow(self) -> None:
        self.follow_channel(self.random.choice(self.channels), self.random.choice(OPTIONS.options.split(",")))

    def run_unfollow(self) -> None:
        channel = self.random.choice(self.channels)
        if self.priorities.pop(channel, None):
            self.send_request("DELETE", get_channel_path(channel))

    def run_evict(self) -> None:
        channel = self.random.choice(self.channels)
        self.cache_channels.add(channel)
        self.priorities.pop(channel, None)
        self.send_request("POST", f"{get_channel_path(channel)}/evict?timeout_ms={self.random.choice([1, 300, 3000])}")

    def run_sync(self, timeout_ms: int = 0) -> bool:
        start_time, timeout_ms = get_time(), timeout_ms or self.random.choice([100, 1000, 5000])
        status, reply = self.send_request("POST", f"/v1/sync?timeout_ms={timeout_ms}")
        if status == 200 and reply["unsavedCount"] == 0:
            for post in filter(lambda post: not post.may_be_lost, self.posts):
                post.saved_time = post.saved_time or get_time()
        if status == 200 and reply["caughtUp"] and not OPTIONS.holder_faults:
            for channel, priority in self.priorities.items():
                if priority in ("normal", "high") and channel not in self.since_channels | self.cache_channels and channel in OPEN_CHANNELS:
                    texts = set(read_stream(self.node, channel)[0])
                    missing = [post.text for post in list(POSTS.values()) if post.channel == channel and not post.may_be_lost and (post.saved_time or 1e9) < start_time and post.text not in texts]
                    if missing:
                        report_violation("false_sync", self.node, f"{channel} lacks {missing[:5]}")
        return status == 200 and reply["caughtUp"] and reply["unsavedCount"] == 0

    def complete_sync(self) -> bool:
        if self.run_sync(30_000) or self.run_sync(30_000):
            return True
        status = self.node.get_status()
        channels = {name: {key: value for key, value in fields.items() if value} for name, fields in status["channels"].items()}
        report_violation("incomplete_sync", self.node, f"{self.calls[-1]} {channels} {status['unfollowedUnsavedCounts']} {status['uncountedChannels']}")
        return False

    def run_disconnect(self) -> None:
        self.send_request("POST", "/v1/disconnect")

    def run_connect(self) -> None:
        self.send_request("POST", "/v1/connect")

    def run_sleep(self) -> None:
        time.sleep(self.random.random() ** 3 * 2.5)

    def restart_node(self, name: str, change=lambda: None) -> None:
        self.calls.append(f"{get_time():.3f} {name}")
        self.node.kill_process() if name == "kill" else self.node.stop_process()
        change()
        self.node.start_process(offline=self.random.random() < 0.3)

    def run_kill(self) -> None:
        if self.random.random() < 0.3:
            self.restart_node("kill")

    def run_stop(self) -> None:
        if self.random.random() < 0.3:
            self.restart_node("stop")

    def replace_files(self, name: str, change) -> None:
        """Applies change to the store, and then follows every channel, so that the author recovers each feed."""
        if self.random.random() < 0.15 and (OPTIONS.unsaved_losses or self.complete_sync()):
            saved_channels = set()
            for post in reversed(self.posts):
                saved_channels |= {post.channel} if post.saved_time else set()
                post.may_be_lost |= post.channel not in saved_channels
            self.restart_node(name, change)
            self.disk_index += 1
            for channel in self.channels:
                if channel not in self.priorities:
                    self.follow_channel(channel, self.random.choice(OPTIONS.options.split(",")))

    def run_wipe(self) -> None:
        self.replace_files("wipe", self.node.erase_store)

    def run_restore(self) -> None:
        if self.backup is None:
            self.restart_node("backup", lambda: setattr(self, "backup", self.node.copy_store()))
        else:
            self.replace_files("restore", lambda: self.node.restore_store(self.backup))

    def run_lose_state(self) -> None:
        self.replace_files("lose_state", lambda: (self.node.store_directory / "state").unlink(missing_ok=True))

    def run_lose_outbox(self) -> None:
        self.replace_files("lose_outbox", lambda: (self.node.store_directory / "outbox").unlink(missing_ok=True))

    def read_channel(self, channel: str) -> None:
        texts, cursor = self.views[channel]
        try:
            new_texts, cursor = read_stream(self.node, channel, cursor)
        except CheckError as error:
            return self.calls.append(f"{get_time():.3f} read {channel}: {error}")
        self.calls.append(f"{get_time():.3f} read {channel}: {' '.join(new_texts)}")
        if not self.views[channel][1] and cursor and channel in self.cache_channels:
            texts = [*texts, "<pruned>"]  # A read without a cursor starts at the floor.
        self.views[channel] = (texts + new_texts, cursor)
        if "<offset_mismatch>" in new_texts and not self.disk_index:
            report_violation("cursor_refused", self.node, channel)

    def run_read(self) -> None:
        if self.priorities:
            self.read_channel(self.random.choice(sorted(self.priorities)))

    def run_operations(self) -> None:
        end_time = get_time() + OPTIONS.duration
        while get_time() < end_time:
            getattr(self, "run_" + self.random.choice(OPTIONS.operations.split(",")))()
            time.sleep(self.random.choice([0, 0, 0.005, 0.05]))

    def check_streams(self) -> None:
        for channel in self.channels:
            self.follow_channel(channel, "normal")
        self.complete_sync()
        for channel in self.channels:
            self.read_channel(channel)
            texts = self.views[channel][0]
            if channel not in self.since_channels:
                check_order(self.node, channel, texts)
                missing = {post.text for post in POSTS.values() if post.channel == channel and not post.may_be_lost} - set(texts)
                starts_at_floor = channel in self.cache_channels and (not texts or "<offset_mismatch>" in texts)
                if missing and "<pruned>" not in texts and not starts_at_floor:
                    report_violation("missing", self.node, f"{channel}: {len(missing)} such as {min(missing)}")
        for post in self.posts[-300:]:
            if post.id and post.disk_index == self.disk_index:
                self.apply_reply(post, *self.send_request("GET", f"{get_channel_path(post.channel)}/messages/{quote(post.id)}"))


def run_holder_faults(holders: list[LabNode], stop_event: threading.Event) -> None:
    generator = random.Random(OPTIONS.seed)
    while not stop_event.wait(generator.uniform(1, 6)):
        holder, is_kill = generator.choice(holders), generator.random() < 0.6
        holder.kill_process() if is_kill else holder.pause_process()
        time.sleep(generator.uniform(0, 5))
        holder.start_process() if is_kill else holder.resume_process()


def run_session_load(lab: Lab) -> str:
    holders = [lab.add_contact(f"h{index}", channels=OPEN_CHANNELS) for index in range(4)]
    nodes = [lab.add_private_node(f"a{index}", channels=[*OPEN_CHANNELS, f"solo{index}"]) for index in range(OPTIONS.authors)]
    for holder in holders[2:] if OPTIONS.holder_launcher else ():
        holder.command_prefix = ["sh", "-c", f'shift; exec {OPTIONS.holder_launcher} "$@"', "sh"]
    for node in nodes if OPTIONS.delay_ms else ():
        profile = LinkProfile(rate_mbit=5, delay_ms=OPTIONS.delay_ms)
        attach_shaper(lab, node.router, profile, profile)
    start_connected(holders + nodes)
    channels = OPEN_CHANNELS + ([create_private_channel(holders[0], "private", holders[1:] + nodes)] if OPTIONS.private else [])
    authors = [Author(node, [*channels, node.channels[-1]]) for node in nodes]
    for node in nodes:
        node.channels = ()
    stop_event = threading.Event()
    fault_thread = threading.Thread(target=run_holder_faults, args=(holders, stop_event), daemon=True)
    try:
        if OPTIONS.holder_faults:
            fault_thread.start()
        map_concurrently(Author.run_operations, authors)
        stop_event.set()
        if OPTIONS.holder_faults:
            fault_thread.join()
        last_posts = {}
        for post in POSTS.values():
            if not post.may_be_lost:
                post.predecessor, last_posts[post.author, post.channel] = last_posts.get((post.author, post.channel)), post
        map_concurrently(Author.complete_sync, authors)
        map_concurrently(Author.check_streams, authors)
        for holder in holders:
            holder.call_api("POST", "/v1/sync")
            for channel in [*channels, None]:
                expected_texts = {post.text for post in POSTS.values() if post.channel in ([channel] if channel else channels) and not post.may_be_lost}
                deadline = get_time() + (0 if VIOLATIONS.get("lost") else 90)
                while (missing := expected_texts - set(texts := read_stream(holder, channel)[0])) and get_time() < deadline:
                    time.sleep(2)
                check_order(holder, channel, texts)
                if OPTIONS.out and channel is None:
                    (lab.log_directory / f"{holder.name}.stream").write_text("\n".join(texts))
                if missing:
                    report_violation("lost", holder, f"{channel}: {len(missing)} such as {min(missing, key=lambda text: POSTS[text].index)}")
    finally:
        if OPTIONS.out:
            shutil.copytree(lab.log_directory, OPTIONS.out, dirs_exist_ok=True)
            for author in authors:
                (OPTIONS.out / f"{author.node.name}.calls").write_text("\n".join(author.calls))
        for kind, details in VIOLATIONS.items():
            print(f"{kind}: {len(details)}", *details[:4], sep="\n  ")
    summary = f"seed {OPTIONS.seed}: {sum(len(author.calls) for author in authors)} calls, {len(POSTS)} posts"
    require_promise(not VIOLATIONS, f"{summary}, violations: {sorted(VIOLATIONS)}")
    return summary


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_session_load))

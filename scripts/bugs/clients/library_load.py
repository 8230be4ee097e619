#!/usr/bin/env python3
"""Seeded load on an application of the Java library: library_load.py SEED DURATION_S [--no-faults] [--no-limits] [--lazy-readers] [--private].

Four nodes post over HTTP to three channels, and are killed, paused and disconnected. The application changes its channels' options, syncs, evicts,
posts, reads pages, closes, aborts and is killed, while its readers resume from stored cursors. The script checks streams, pages, syncs and events.
The report "page gains" breaks a promise only if those posts were in reach; see order/late_post_joins_complete_page.
"""

from __future__ import annotations

import base64
import json
import os
import random
import sys
import threading
import time
from collections import Counter

from budget_support import MIN_MAX_BYTES
from clients_support import get_channel_path, poll_condition, require_promise, run_case
from cluster import CheckError, Cluster, Node
from library_support import DEVICE_STREAM, START_CURSOR, LibraryApplication, is_failure

SEED, DURATION_S = int(sys.argv[1]), float(sys.argv[2])
HAS_FAULTS, HAS_LIMITS = "--no-faults" not in sys.argv, "--no-limits" not in sys.argv
HAS_LAZY_READERS, IS_PRIVATE = "--lazy-readers" in sys.argv, "--private" in sys.argv
CHANNELS = ["crew", "busy", "feed"]
PAYLOAD_BYTES = {"crew": 100, "busy": 40_000, "feed": 8_000}


class Load:
    def __init__(self, cluster: Cluster) -> None:
        self.random = random.Random(SEED)
        self.nodes = cluster.start_nodes([CHANNELS] * 5, contact_count=1)
        self.application = LibraryApplication(cluster, self.nodes[0])
        self.application.run_command("start")
        if IS_PRIVATE:
            self.replace_with_private_channel()
        self.start_time = time.monotonic()
        self.is_running = True
        self.saved_posts: list[tuple[float, str, str]] = []
        self.cursors = dict.fromkeys((*CHANNELS, DEVICE_STREAM), START_CURSOR)
        self.records: dict[str, list[dict]] = {stream: [] for stream in self.cursors}
        self.open_streams: set[str] = set()
        self.priorities = dict.fromkeys(CHANNELS, "NORMAL")
        self.join_times = dict.fromkeys(CHANNELS, 0.0)
        self.is_online = True
        self.pages: list[tuple[float, str, dict]] = []
        self.own_posts: list[tuple[str, str, str]] = []
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()

    def replace_with_private_channel(self) -> None:
        name = self.application.run_command("create_private", "feed")
        self.application.run_command("sync", 20_000)
        for node in self.nodes:
            node.call_api("PUT", get_channel_path(name))
            self.application.run_command("add_member", name, node.id)
        CHANNELS[-1], PAYLOAD_BYTES[name] = name, PAYLOAD_BYTES["feed"]
        self.application.run_command("post", name, "-", "first", 0, "saved")

    def get_time(self) -> float:
        return time.monotonic() - self.start_time

    def call_library(self, *words: object):
        result = self.application.try_command(*words)
        self.counts[str(words[0])] += 1
        if words[0] != "take":
            print(f"{self.get_time():.2f}", *words, "->", str(result)[: 200 if is_failure(result) else 70])
        if is_failure(result):
            self.counts[f"{words[0]}:{result['error']}"] += 1
        return result

    def add_violation(self, text: str) -> None:
        self.violations.append(text)
        print(f"{self.get_time():.2f} VIOLATION {text}")

    def run_author(self, node: Node) -> None:
        generator = random.Random(f"{SEED}{node.name}")
        index = 0
        while self.is_running:
            index += 1
            channel = generator.choice(CHANNELS)
            payload = f"{node.name}-{index} ".encode() + os.urandom(PAYLOAD_BYTES[channel])
            try:
                reply = json.loads(node.send_request("POST", f"{get_channel_path(channel)}/messages?timeout_ms=1000", payload).body)
                if reply.get("state") == "saved":
                    self.saved_posts.append((self.get_time(), channel, reply["id"]))
            except CheckError:
                time.sleep(0.3)
            time.sleep(0.06)

    def run_faults(self) -> None:
        generator = random.Random(f"{SEED}faults")
        while self.is_running and HAS_FAULTS:
            time.sleep(generator.uniform(3, 9))
            node = generator.choice(self.nodes[1:])
            begin, end = generator.choice([
                (node.kill_process, node.start_process),
                (node.pause_process, node.resume_process),
                (lambda: node.set_online(False), lambda: node.set_online(True)),
            ])
            print(f"{self.get_time():.2f} fault {begin.__name__} {node.name}")
            begin()
            time.sleep(generator.uniform(1, 6))
            end()

    def collect_records(self, resubscribes: bool = True) -> None:
        for stream in sorted(self.open_streams):
            for record in self.call_library("take", stream):
                self.records[stream].append({**record, "time": self.get_time()})
                if is_failure(record):
                    self.open_streams.discard(stream)
                    self.counts[f"read:{record['error']}"] += 1
                    print(f"{self.get_time():.2f} reader {stream} {record}")
                    self.cursors[stream] = START_CURSOR if record["error"] == "OFFSET_MISMATCH" else record.get("resume") or self.cursors[stream]
                    if self.cursors[stream] == START_CURSOR and record["error"] in ("CLOSED", "NOT_FOLLOWED"):
                        self.cursors[stream] = record["position"]
                else:
                    self.cursors[stream] = record["cursor"]
        for stream in sorted(set(self.cursors) - self.open_streams) if resubscribes else ():
            if HAS_LAZY_READERS and self.is_running and self.random.random() < 0.95:
                continue
            self.call_library("subscribe", stream, self.cursors[stream])
            self.open_streams.add(stream)

    def mark_join(self) -> None:
        self.is_online = True
        self.join_times = dict.fromkeys(CHANNELS, self.get_time())

    def follow_channel(self, channel: str) -> None:
        priority = self.random.choice(["NORMAL", "NORMAL", "HIGH", "PAUSED"] + ["ON_DEMAND"] * (HAS_LIMITS and channel != "crew"))
        limit = ["max_bytes", MIN_MAX_BYTES] if HAS_LIMITS and channel == "busy" else []
        if self.priorities[channel] not in ("NORMAL", "HIGH"):
            self.join_times[channel] = self.get_time()
        self.call_library("follow", channel, "priority", priority, *limit)
        self.priorities[channel] = priority

    def check_sync(self) -> None:
        if not self.is_online:
            self.mark_join()
        if not self.call_library("sync", 6000).get("caughtUp"):
            return
        for channel in CHANNELS:
            if self.priorities[channel] in ("NORMAL", "HIGH"):
                page = self.call_library("history", channel, "limit", 1000)
                earlier = [(seconds, key) for seconds, name, key in list(self.saved_posts) if name == channel and seconds < self.join_times[channel]]
                is_recent = self.get_time() - self.join_times[channel] < 7
                is_evicted = page["next"] is None and not page["complete"]
                if earlier and is_recent and not is_evicted and earlier[-1][1] not in {message["id"] for message in page["messages"]}:
                    self.add_violation(f"sync: {channel} lacks {earlier[-1]}, join {self.join_times[channel]:.2f}, {len(page['messages'])} messages")
                if page["messages"] and not HAS_LAZY_READERS:
                    self.check_delivery(channel, page["messages"][0]["id"])

    def check_delivery(self, channel: str, message_id: str) -> None:
        """After a sync, the newest message of a page must reach both streams."""

        def list_waiting_streams() -> list[str]:
            self.collect_records()
            return [stream for stream in (channel, DEVICE_STREAM) if all(record.get("id") != message_id for record in reversed(self.records[stream]))]

        if not poll_condition(lambda: not list_waiting_streams(), 8):
            self.add_violation(f"delivery: {list_waiting_streams()} lack {message_id} of {channel}; {self.priorities}")

    def read_pages(self, channel: str) -> None:
        options = ["limit", self.random.choice([5, 50, 300]), "preview", self.random.random() < 0.7, "bytes", self.random.choice([0, 100_000, 4 << 20])]
        position = ["time", int((time.time() - self.random.uniform(0, self.get_time())) * 1000)] if self.random.random() < 0.4 else []
        messages: list[dict] = []
        for _ in range(3):
            page = self.call_library("history", channel, *options, *position)
            if is_failure(page) or not page["complete"]:
                break
            messages += page["messages"]
            if page["next"] is None:
                break
            position = ["before", page["next"]]
        self.pages.append((time.time() * 1000, channel, {"messages": messages, "options": options, "time": self.get_time()}))

    def run_step(self) -> None:
        channel = self.random.choice(CHANNELS)
        action = self.random.choice(["follow"] * 3 + ["sync", "page", "post", "status"] * 2 + ["refollow", "evict", "disconnect", "restart"])
        if action == "follow":
            self.follow_channel(channel)
            self.check_sync()
        elif action == "sync":
            self.check_sync()
        elif action == "page":
            self.read_pages(channel)
        elif action == "post":
            index = len(self.own_posts) + 1
            key = self.random.choice([index, f"key{index}"])
            post = self.random.choice(self.own_posts) if self.own_posts and self.random.random() < 0.4 else (channel, key, f"own-{index}")
            if not is_failure(self.call_library("post", *post, 100, "stored")):
                self.own_posts.append(post)
        elif action == "status":
            if all((status := self.call_library("status", channel))["caughtUp"] != status["event"] for _ in range(3)):
                self.add_violation(f"event: {channel} {status}")
        elif action in ("refollow", "evict"):
            self.call_library(*(("evict", channel, 3000) if action == "evict" and HAS_LIMITS and channel != "crew" else ("unfollow", channel)))
            self.priorities[channel] = "UNFOLLOWED"
            time.sleep(self.random.choice([0, 0.5, 3]))
            self.follow_channel(channel)
            self.check_sync()
        elif action == "disconnect":
            self.call_library("disconnect")
            self.is_online = False
            time.sleep(self.random.choice([0, 1, 6]))
        else:
            kind = self.random.choice(["close", "abort", "kill"])
            if kind == "kill":
                print(f"{self.get_time():.2f} kill")
                self.application.kill_process()
                self.application.start_process()
            else:
                self.call_library(kind)
                self.collect_records(resubscribes=False)
            self.open_streams.clear()
            time.sleep(self.random.choice([0, 1, 8]))
            self.mark_join()
            self.call_library("start")

    def check_stream(self, stream: str, expected: dict[tuple[str, str], dict]) -> None:
        sequences: dict[tuple[str, str], int] = {}
        delivered: set[tuple[str, str]] = set()
        feeds = {(channel, key[:16]) for channel, key in expected}
        # A reader from the start is not told of earlier evictions.
        gap_feeds = set(feeds) if HAS_LAZY_READERS else set()
        for record in self.records[stream]:
            if is_failure(record):
                if record["error"] == "OFFSET_MISMATCH":
                    sequences, delivered = {}, set()
                if record["error"] in ("PRUNED", "OFFSET_MISMATCH"):
                    gap_feeds = set(feeds)
                continue
            key, feed = (record["channel"], record["id"]), (record["channel"], record["id"][:16])
            previous = sequences.get(feed, 0)
            if key in delivered or key not in expected or expected[key]["text"] != record["text"]:
                self.add_violation(f"stream {stream}: repeated or wrong {record}")
            elif record["sequence"] <= previous or (record["sequence"] > previous + 1 and feed not in gap_feeds):
                self.add_violation(f"stream {stream}: after sequence {previous}: {record}")
            delivered.add(key)
            gap_feeds.discard(feed)
            sequences[feed] = record["sequence"]
        for key, message in expected.items():
            feed = (key[0], key[1][:16])
            if stream in (key[0], DEVICE_STREAM) and message["sequence"] > sequences.get(feed, 0) and feed not in gap_feeds:
                self.add_violation(f"stream {stream}: lacks {key}, sequence {message['sequence']} > {sequences.get(feed, 0)}")
                gap_feeds.add(feed)

    def check_record(self) -> None:
        expected: dict[tuple[str, str], dict] = {}
        for channel in CHANNELS:
            position, order = "", []
            while position is not None:
                page = json.loads(self.nodes[0].call_api("GET", f"{get_channel_path(channel)}/history?limit=1000{position}").body)
                order += page["messages"]
                position = page["next"] and f"&before={page['next']}"
            for index, message in enumerate(order):
                text = base64.b64decode(message["payload"][:40]).replace(b"\0", b" ").split(b" ")[0].decode()
                expected[channel, message["id"]] = {"sequence": message["sequence"], "text": text, "index": index}
            for _, name, page in self.pages:
                indexes = [expected.get((channel, message["id"]), {}).get("index", -1) for message in page["messages"]]
                if name == channel and any(later <= earlier for earlier, later in zip(indexes, indexes[1:])):
                    self.add_violation(f"page order: {channel} at {page['time']:.2f}")
                elif name == channel and indexes and indexes[-1] - indexes[0] + 1 != len(indexes):
                    omitted = [(order[index]["id"][:4], order[index]["sequence"]) for index in range(indexes[0], indexes[-1]) if index not in indexes]
                    self.add_violation(f"page gains {omitted[:6]} ({len(omitted)}): {channel} at {page['time']:.2f} {page['options']}")
        texts = Counter((channel, message["text"]) for (channel, _), message in expected.items())
        for channel, _, text in set(self.own_posts):
            if texts[channel, text] != 1:
                self.add_violation(f"own post {text} exists {texts[channel, text]} times")
        for _, channel, key in self.saved_posts:
            if (channel, key) not in expected:
                self.add_violation(f"saved post {key} is lost")
        for stream in self.records:
            self.check_stream(stream, expected)


def run_scenario(cluster: Cluster) -> str:
    load = Load(cluster)
    print("ids", [node.id[:4] for node in load.nodes])
    for channel in CHANNELS:
        load.follow_channel(channel)
    threads = [threading.Thread(target=load.run_author, args=[node], daemon=True) for node in load.nodes[:3]]
    threads.append(threading.Thread(target=load.run_faults, daemon=True))
    for thread in threads:
        thread.start()
    while load.get_time() < DURATION_S:
        load.collect_records()
        load.run_step()
        time.sleep(load.random.choice([0, 0.1, 0.8]))
    load.is_running = False
    for thread in threads:
        thread.join()
    for channel in CHANNELS:
        load.call_library("follow", channel, "priority", "NORMAL")
    time.sleep(5)
    if load.call_library("sync", 60_000) != {"caughtUp": True, "unsavedCount": 0}:
        load.add_violation(f"no final sync: {[load.application.try_command('status', channel) for channel in CHANNELS]}")
    for _ in range(40):
        load.collect_records()
        time.sleep(0.5)
    load.check_record()
    print(load.application.program.log_path.read_text()[-2000:])
    summary = f"seed {SEED}: {len(load.saved_posts)} saved posts, {len(load.violations)} violations, {dict(load.counts)}"
    require_promise(not load.violations, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

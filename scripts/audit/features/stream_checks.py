"""Checks one reader's stream against promise 3, and against the roster."""

from __future__ import annotations

import bisect
import math
from collections import defaultdict

from ..findings import Findings
from ..record import Event
from .clients import DEVICE_STREAM
from .facts import Facts, Post


class StreamChecker:
    def __init__(self, node: int, stream: str, facts: Facts, findings: Findings) -> None:
        # When each label was first delivered, from any disk.
        self.delivery_times: dict[str, float] = {}
        self._node = node
        self._stream = stream
        self._facts = facts
        self._findings = findings
        self._feeds: dict[object, list[Post]] = defaultdict(list)
        for post in facts.posts.values():
            if post.id is not None and post.get_disk() is not None:
                self._feeds[post.get_disk(), post.channel].append(post)
        self._start_over()

    def _start_over(self) -> None:
        self._labels: set[str] = set()
        self._generation: int | None = None
        self._feed_lengths: dict[object, int] = defaultdict(int)
        self._newest_posts: dict[object, Post] = {}
        # When the reader last learned that a channel's pruned messages are not coming.
        self._notified_times: dict[str, float] = {}

    def check_event(self, event: Event) -> None:
        if event["kind"] == "delivery":
            self._check_delivery(event)
        else:
            self._check_error(event)

    def _add_violation(self, kind: str, event: Event, description: str) -> None:
        self._findings.add_violation(kind, f"node {self._node} in {self._stream} at {event['time']} s: {description}")

    def _check_error(self, event: Event) -> None:
        code = event["body"]["code"]
        self._findings.counts[f"stream_errors_{code}"] += 1
        roles = self._facts.roles
        if code == "pruned" and event["time"] > self._facts.times["days_pass"] and event["body"].get("cursor"):
            self._notified_times = dict.fromkeys(self._notified_times, event["time"])
        elif code == "offset_mismatch":
            has_skipped_channel = self._stream == DEVICE_STREAM and self._node == roles["pausing"]
            if event["generation"] == self._generation and not has_skipped_channel:
                self._add_violation("false_mismatch", event, event["body"]["message"])
            self._start_over()
        elif code != "closed" and not (code == "not_followed" and self._node in (roles["since"], roles["pausing"])):
            self._add_violation("unexpected_response", event, str(event["body"]))

    def _check_delivery(self, event: Event) -> None:
        self._findings.counts["device_deliveries" if self._stream == DEVICE_STREAM else "channel_deliveries"] += 1
        post = self._facts.posts.get(event["label"])
        if post is None:
            # The run may end between a delivery and the response to its post.
            if event["time"] < self._facts.times["quiet_end"] - 10:
                self._add_violation("corrupt", event, f"nobody posted {event['label']}")
            return
        if (
            post.payload_hash != event["payload_hash"]
            or post.id not in (None, event["id"])
            or self._stream not in (DEVICE_STREAM, post.channel)
        ):
            self._add_violation("corrupt", event, post.label)
        if self._facts.is_hidden(post, self._node):
            self._add_violation("leak", event, post.label)
        if post.label in self._labels:
            self._add_violation("duplicate", event, post.label)
        self._labels.add(post.label)
        self._generation = event["generation"]
        self.delivery_times.setdefault(post.label, event["time"])
        self._notified_times.setdefault(post.channel, event["time"])
        if post.get_disk() is not None:
            self._check_gap(post, event)
            self._check_order(post, event)

    def _check_gap(self, post: Post, event: Event) -> None:
        key = post.get_disk(), post.channel
        feed = self._feeds[key]
        position = bisect.bisect_left(feed, post.index, key=lambda earlier: earlier.index)
        for earlier in feed[self._feed_lengths[key] : position]:
            if earlier.label in self._labels:
                continue
            if self._facts.may_be_excluded(earlier, self._node):
                self._findings.counts["gaps_exempt_since"] += 1
            elif self._facts.may_be_pruned(earlier, self._notified_times[post.channel]):
                self._findings.counts["gaps_exempt_announced_pruning"] += 1
            else:
                self._add_violation("gap", event, f"{post.label} without {earlier.label}")
        self._feed_lengths[key] = max(self._feed_lengths[key], position)

    def _check_order(self, post: Post, event: Event) -> None:
        facts = self._facts
        for scope in (post.channel, DEVICE_STREAM):
            newest = self._newest_posts.setdefault((post.get_disk(), scope), post)
            if newest.index <= post.index:
                self._newest_posts[post.get_disk(), scope] = post
            elif facts.may_be_excluded(post, self._node) or facts.may_be_pruned(post, event["time"]):
                self._findings.counts["order_exempt_extended_history"] += 1
            elif scope == DEVICE_STREAM and post.start_time < facts.change_times[self._node, post.channel]:
                self._findings.counts["device_order_exempt_channel_not_fetched"] += 1
            elif scope == DEVICE_STREAM and facts.precedes_addition(post, self._node):
                self._findings.counts["device_order_exempt_addition_unknown_to_author"] += 1
            elif scope == DEVICE_STREAM and self._may_be_released(post, event["time"]):
                self._findings.counts["device_order_exempt_unsaved_post_of_lost_disk"] += 1
            else:
                self._add_violation("order", event, f"{post.label} after {newest.label}")

    def _may_be_released(self, post: Post, time: float) -> bool:
        return post.saved_time == math.inf and self._facts.get_generation(post.node, time) > min(post.generations)

"""Checks one reader's stream against promise 3, and against the roster."""

from __future__ import annotations

import bisect
import math
from collections import defaultdict

from ..device_stream_checks import MAX_READER_LAG_S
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
        self._delivery_time = 0.0
        self._start_over()

    def _start_over(self) -> None:
        # When each label was delivered since the reader last began without a cursor.
        self._times_by_label: dict[str, float] = {}
        self._generation: int | None = None
        self._feed_lengths: dict[object, int] = defaultdict(int)
        # For each disk and scope, the delivered posts whose index was the highest so far.
        self._newest_posts: dict[object, list[Post]] = defaultdict(list)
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
        start_time = self._delivery_time - MAX_READER_LAG_S
        excluded_channels = self._facts.list_excluded_channels(self._node, start_time, event["time"])
        if code == "pruned" and event["time"] > self._facts.times["days_pass"] and event["body"].get("cursor"):
            self._notified_times = dict.fromkeys(self._notified_times, float(event["time"]))
        elif code == "offset_mismatch":
            has_skipped_channel = self._stream == DEVICE_STREAM and excluded_channels
            if event["generation"] == self._generation and not has_skipped_channel:
                self._add_violation("false_mismatch", event, event["body"]["message"])
            self._start_over()
        elif code != "closed" and not (code == "not_followed" and self._stream in excluded_channels):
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
        if post.label in self._times_by_label:
            self._add_violation("duplicate", event, post.label)
        self._times_by_label[post.label] = event["time"]
        self._generation, self._delivery_time = event["generation"], event["time"]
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
            if earlier.label in self._times_by_label:
                continue
            if self._facts.may_be_excluded(earlier, self._node) and not self._feed_lengths[key]:
                self._findings.counts["gaps_exempt_since"] += 1
            elif self._facts.may_be_pruned(earlier, self._notified_times[post.channel]):
                self._findings.counts["gaps_exempt_announced_pruning"] += 1
            else:
                self._add_violation("gap", event, f"{post.label} without {earlier.label}")
        self._feed_lengths[key] = max(self._feed_lengths[key], position + 1)

    def _check_order(self, post: Post, event: Event) -> None:
        for scope in (post.channel,) if post.is_format_1 else (post.channel, DEVICE_STREAM):
            successor = self._find_first_successor(post, scope)
            if successor is None:
                continue
            if exemption := self._find_order_exemption(post, successor, scope, event["time"]):
                self._findings.counts[exemption] += 1
            else:
                self._add_violation("order", event, f"{post.label} after {successor.label}")

    def _find_first_successor(self, post: Post, scope: str) -> Post | None:
        """Adds post to the scope, and returns the first delivered post that the same disk has stored after it."""
        newest_posts = self._newest_posts[post.get_disk(), scope]
        position = bisect.bisect(newest_posts, post.index, key=lambda other: other.index)
        if position < len(newest_posts):
            return newest_posts[position]
        newest_posts.append(post)
        return None

    def _find_order_exemption(self, post: Post, successor: Post, scope: str, time: float) -> str | None:
        facts = self._facts
        if facts.may_be_excluded(post, self._node) and facts.times["since_lowered"] < time:
            is_ordered = scope == DEVICE_STREAM or self._find_first_successor(post, "extended history") is None
            return "order_exempt_extended_history" if is_ordered else None
        if scope != DEVICE_STREAM:
            return None
        if post.channel in facts.list_excluded_channels(self._node, successor.start_time, time):
            return "device_order_exempt_channel_not_fetched"
        if facts.may_be_pruned(post, self._times_by_label[successor.label]):
            return "device_order_exempt_pruned_history"
        if facts.precedes_addition(post, successor, self._node):
            return "device_order_exempt_addition_unknown"
        if self._may_be_released(post, time):
            return "device_order_exempt_unsaved_post_of_lost_disk"
        return None

    def _may_be_released(self, post: Post, time: float) -> bool:
        return post.saved_time == math.inf and self._facts.get_generation(post.node, time) > min(post.generations)

"""Promise 3 across channels, from what each node's reader of the device stream received."""

from __future__ import annotations

import bisect
import math
from collections import defaultdict

from .delivery_checks import DeliveryTimes
from .findings import Findings
from .posts import Post, Posts
from .record import Event
from .timeline import Timeline

# How long the reader of the device stream may lag behind the readers of the channels.
MAX_READER_LAG_S = 10

# By author and channel, in the order of posting.
Feeds = dict[tuple[int, str], list[Post]]


class DeviceStreamChecker:
    """Replays the events of one node's reader."""

    def __init__(self, node: int, timeline: Timeline, posts: Posts, feeds: Feeds, findings: Findings) -> None:
        self._node = node
        self._channels: list[str] = timeline.members[node]["channels"]
        self._timeline = timeline
        self._posts = posts
        self._feeds = feeds
        self._findings = findings
        # The channel and id of each message since the reader last started without a cursor.
        self._keys: set[tuple[str, str | None]] = set()
        # The lost posts that their authors have released.
        self._released_keys: set[tuple[str, str | None]] = set()
        self._last_delivery: Event | None = None

    def check_events(self, events: list[Event], delivery_times: DeliveryTimes) -> None:
        for event in events:
            if event["kind"] == "checkpoint":
                self._check_completeness(event, delivery_times)
            elif event["node"] != self._node:
                continue
            elif event["kind"] == "device_resume":
                self._check_resume(event)
            else:
                self._check_delivery(event)

    def _report_violation(self, kind: str, event: Event, description: str) -> None:
        self._findings.add_violation(kind, f"node {self._node}, device stream, {event['time']} s: {description}")

    def _list_unfollowed_channels(self, start_time: float, end_time: float) -> set[str]:
        states = self._timeline.get_states(self._node, start_time, end_time)
        return {state["unfollowed_channel"] for state in states if state["unfollowed_channel"]}

    def _check_resume(self, event: Event) -> None:
        self._findings.counts[f"device_resume_status_{event['status']}"] += 1
        if event["status"] == 410 and (delivery := self._last_delivery):
            is_intact = event["generation"] == delivery["generation"]
            if is_intact and not self._list_unfollowed_channels(delivery["time"] - MAX_READER_LAG_S, event["time"]):
                self._report_violation("device_unstable_cursor", event, "410 on an intact disk, without an unfollow")
            self._keys.clear()
            self._released_keys.clear()
        elif event["status"] != 200:
            states = self._timeline.get_states(self._node, event["time"] - 1, event["time"])
            if event["status"] != 507 or not any(state["disk_full"] for state in states):
                self._report_violation("unexpected_response", event, f"status {event['status']} for a read")

    def _check_delivery(self, event: Event) -> None:
        self._findings.counts["device_deliveries"] += 1
        key = event["channel"], event["id"]
        if key in self._keys:
            self._report_violation("device_duplicate", event, f"{key} again")
        if post := self._posts.by_id.get(key):
            if post.payload_hash != event["payload_hash"]:
                self._report_violation("corrupt", event, f"{post} has another payload")
            for channel in self._channels:
                self._check_predecessor(event, post, channel)
        self._keys.add(key)
        self._last_delivery = event

    def _check_predecessor(self, event: Event, post: Post, channel: str) -> None:
        """The predecessor is the last post in channel that the same disk had stored before the request for post."""
        feed = self._feeds[post.node, channel]
        index = bisect.bisect(feed, post.start_time, key=lambda other: other.stored_time)
        if index == 0 or len(post.attempt_generations | feed[index - 1].attempt_generations) != 1:
            return
        predecessor = feed[index - 1]
        key = channel, predecessor.id
        if key in self._keys:
            self._findings.counts["device_cross_channel_pairs_in_order"] += channel != post.channel
            return
        author_generation = self._timeline.get_states(post.node, event["time"], event["time"])[0]["generation"]
        is_releasable = predecessor.saved_time > post.start_time and author_generation not in post.attempt_generations
        if channel != post.channel and channel in self._list_unfollowed_channels(predecessor.start_time, event["time"]):
            self._findings.counts["device_gaps_exempt_unfollowed_channel"] += 1
        elif key in self._released_keys or (is_releasable and (channel != post.channel or not predecessor.is_received)):
            self._released_keys.add(key)
            self._findings.counts["device_gaps_exempt_unsaved_post_of_lost_disk"] += 1
        else:
            self._report_violation("device_order", event, f"{post} arrived without {predecessor}")

    def _check_completeness(self, checkpoint: Event, delivery_times: DeliveryTimes) -> None:
        """A message is due once the channels' readers have it and all earlier or concurrent posts of its author."""
        state = self._timeline.get_states(self._node, checkpoint["time"], checkpoint["time"])[0]
        channels = [channel for channel in self._channels if channel != state["unfollowed_channel"]]

        def is_in_channel_stream(post: Post) -> bool:
            time = delivery_times[self._node, post.channel][state["generation"]].get(post.id or "", math.inf)
            return bool(time < checkpoint["time"] - MAX_READER_LAG_S)

        for author in self._timeline.members:
            posts = [post for channel in channels for post in self._feeds[author, channel]]
            gap_time = min((post.start_time for post in posts if not is_in_channel_stream(post)), default=math.inf)
            for post in filter(is_in_channel_stream, posts):
                if (post.channel, post.id) in self._keys:
                    self._findings.counts["device_messages_at_checkpoints"] += 1
                elif post.stored_time < gap_time:
                    self._report_violation("device_message_missing", checkpoint, f"{post} has no missing predecessor")
                else:
                    self._findings.counts["device_messages_exempt_missing_predecessor"] += 1


def check_device_streams(
    events: list[Event], timeline: Timeline, posts: Posts, delivery_times: DeliveryTimes, findings: Findings
) -> None:
    feeds: Feeds = defaultdict(list)
    for post in posts.by_key.values():
        feeds[post.node, post.channel].append(post)
    stream_events = [event for event in events if event["kind"] in ("device_resume", "device_delivery", "checkpoint")]
    for node in timeline.members:
        DeviceStreamChecker(node, timeline, posts, feeds, findings).check_events(stream_events, delivery_times)

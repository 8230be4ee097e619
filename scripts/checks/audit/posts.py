"""What the authors were told, and the checks of those responses."""

from __future__ import annotations

import math
from collections import defaultdict
from dataclasses import dataclass, field

from .findings import Findings
from .record import Event, select_events
from .timeline import Timeline, is_online

HOLDER_COUNT = 3
SAVE_LIMIT_S = 60

# A node's index and the generation of its disk.
Disk = tuple[int, int]


@dataclass
class Post:
    node: int
    channel: str
    index: int
    payload_hash: str
    start_time: float
    batch_size: int
    id: str | None = None
    stored_time: float = math.inf
    saved_time: float = math.inf
    # Whether any reader on any node got the post, at any time of the run.
    is_received: bool = False
    # The generations of the author's disk at which a request was sent, and at which one succeeded.
    attempt_generations: set[int] = field(default_factory=set)
    stored_generations: set[int] = field(default_factory=set)
    # For each listed holder whose disk generation is certain, the time of the response that listed it.
    holder_times: dict[Disk, float] = field(default_factory=dict)

    def __str__(self) -> str:
        return f"post {self.index} of node {self.node} in {self.channel} ({self.id})"


class Posts:
    def __init__(self, events: list[Event], timeline: Timeline, findings: Findings) -> None:
        self.by_key: dict[tuple[int, str, int], Post] = {}
        self.by_id: dict[tuple[str, str], Post] = {}
        self.saved_by_channel: dict[str, list[Post]] = defaultdict(list)
        self._timeline = timeline
        self._findings = findings
        for event in events:
            if event["kind"] == "post":
                self._add_request(event)
            elif event["kind"] == "poll":
                self._add_poll(event)
        self._mark_received_posts(events)
        self._add_holders_of_successors()
        findings.counts["posts_stored"] = len(self.by_id)
        findings.counts["posts_in_batches"] = sum(post.batch_size > 1 for post in self.by_id.values())
        findings.counts["posts_saved"] = sum(map(len, self.saved_by_channel.values()))
        for checkpoint in select_events(events, "checkpoint"):
            self._check_saved_before(checkpoint["time"])

    def _add_request(self, event: Event) -> None:
        key = event["node"], event["channel"], event["post_index"]
        post = self.by_key.setdefault(key, Post(*key, event["payload_hash"], event["start_time"], event["batch_size"]))
        states = self._timeline.get_states(post.node, event["start_time"], event["time"])
        if event.get("error") != "ConnectionRefusedError":
            post.attempt_generations |= {state["generation"] for state in states}
        self._findings.counts[f"post_status_{event['status']}"] += 1
        if event["status"] in (200, 202):
            body = event["body"]
            if self.by_id.setdefault((post.channel, body["id"]), post) is not post or post.id not in (None, body["id"]):
                self._findings.add_violation("idempotency", f"{post} got the id {body['id']}")
            if body["state"] != ("saved" if event["status"] == 200 else "stored"):
                self._findings.add_violation("unexpected_response", str(event))
            post.id = body["id"]
            post.stored_time = min(post.stored_time, event["time"])
            post.stored_generations.add(event["generation"])
            self._add_holders(post, event)
        elif not (
            event["status"] is None
            or (event["status"] == 409 and any(state["unfollowed_channel"] == post.channel for state in states))
            or (event["status"] == 507 and any(state["disk_full"] for state in states))
            or (event["status"] in (429, 503) and event["retry_after"])
        ):
            self._findings.add_violation("unexpected_response", str(event))

    def _add_poll(self, event: Event) -> None:
        post = self.by_id[event["channel"], event["id"]]
        if event["status"] == 200:
            self._add_holders(post, event)
        elif event["status"] == 404 and event["generation"] in post.stored_generations:
            self._findings.add_violation("stored_post_unknown", f"{post} is unknown at {event['time']} s")

    def _mark_received_posts(self, events: list[Event]) -> None:
        keys = {(event["channel"], event["id"]) for event in select_events(events, "delivery")}
        for snapshot in select_events(events, "snapshot"):
            keys.update((snapshot["channel"], message_id) for message_id in snapshot["ids"])
        for key, post in self.by_id.items():
            post.is_received = key in keys

    def _add_holders_of_successors(self) -> None:
        """A holder has the author's earlier messages too, so it holds the saved predecessor from the same disk."""
        for (node, channel, index), post in sorted(self.by_key.items(), reverse=True):
            predecessor = self.by_key.get((node, channel, index - 1))
            if predecessor and len(post.attempt_generations | predecessor.attempt_generations) == 1:
                if predecessor.saved_time < math.inf:
                    for disk, time in post.holder_times.items():
                        predecessor.holder_times[disk] = min(time, predecessor.holder_times.get(disk, math.inf))

    def _add_holders(self, post: Post, event: Event) -> None:
        if event["body"]["state"] != "saved":
            return
        if post.saved_time == math.inf:
            post.saved_time = event["time"]
            self.saved_by_channel[post.channel].append(post)
        holder_count = 0
        for holder_id in set(event["body"]["holders"]):
            holder = self._timeline.indexes_by_id.get(holder_id, post.node)
            states = self._timeline.get_states(holder, post.start_time, event["time"])
            # A fault is recorded just before it takes effect.
            if holder != post.node and any(
                map(is_online, self._timeline.get_states(holder, post.start_time - 1, event["time"]))
            ):
                holder_count += 1
                if states[0]["generation"] == states[-1]["generation"]:
                    post.holder_times.setdefault((holder, states[0]["generation"]), event["time"])
        if holder_count < HOLDER_COUNT:
            self._findings.add_violation("invalid_holders", f"{post} at {event['time']} s: {event['body']['holders']}")

    def _check_saved_before(self, checkpoint_time: float) -> None:
        """A checkpoint follows more than SAVE_LIMIT_S without faults."""
        for post in self.by_key.values():
            state = self._timeline.get_states(post.node, checkpoint_time, checkpoint_time)[0]
            if state["unfollowed_channel"] == post.channel:
                continue
            is_kept = state["generation"] in post.stored_generations or post.stored_time > checkpoint_time
            if is_kept and post.start_time < checkpoint_time - SAVE_LIMIT_S and post.saved_time > checkpoint_time:
                self._findings.add_violation("never_saved", f"{post} from {post.start_time} s, at {checkpoint_time} s")

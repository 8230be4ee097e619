"""What a record says was done: the posts, the roles and the changes of options."""

from __future__ import annotations

import math
from collections import defaultdict
from dataclasses import dataclass, field

from ..findings import Findings
from ..posts import HOLDER_COUNT
from ..record import Event, select_events
from .scenario import EXPIRING_CHANNEL, LASTING_CHANNEL


@dataclass(eq=False)
class Post:
    label: str
    node: int
    channel: str
    index: int
    payload_hash: str
    start_time: float
    # The author's roster just before its first attempt. The members are None if it was not read.
    members: list[str] | None
    former_members: list[str]
    id: str | None = None
    stored_time: float = math.inf
    saved_time: float = math.inf
    # The generations of the author's disk to which a request was sent.
    generations: set[int] = field(default_factory=set)

    def get_disk(self) -> tuple[int, int] | None:
        """Returns the author and the generation within which the post has an order, if only one disk can have it."""
        return (self.node, min(self.generations)) if len(self.generations) == 1 else None


class Facts:
    def __init__(self, events: list[Event], findings: Findings) -> None:
        (roles,) = select_events(events, "roles")
        self.roles: dict[str, int] = roles["roles"]
        self.member_ids: list[str] = roles["member_ids"]
        self.private_channel: str = roles["private_channel"]
        self.times = {event["kind"]: event["time"] for event in events}
        self.posts: dict[str, Post] = {}
        self._since_time = select_events(events, "since")[0]["since_time"]
        self._findings = findings
        self._states = select_events(events, "state")
        # The last time at which a node's options or membership of a channel changed.
        self.change_times: dict[tuple[int, str], float] = defaultdict(float)
        for event in events:
            if event["kind"] == "post":
                self._add_request(event)
            elif event["kind"] in ("channel_change", "roster_change"):
                self.change_times[event["node"], event.get("channel", self.private_channel)] = event["time"]
        findings.counts["posts_stored"] = sum(post.id is not None for post in self.posts.values())
        findings.counts["posts_with_receipt"] = sum(post.saved_time < math.inf for post in self.posts.values())

    def _add_request(self, event: Event) -> None:
        fields = [event[name] for name in ("label", "node", "channel", "post_index", "payload_hash", "start_time")]
        post = self.posts.setdefault(event["label"], Post(*fields, event["members"], event["former_members"]))
        post.generations.update(event["generations"])
        self._findings.counts[f"post_status_{event['status']}"] += 1
        if event["status"] in (200, 202):
            if post.id not in (None, event["body"]["id"]):
                self._findings.add_violation("idempotency", f"{post.label} got the id {event['body']['id']}")
            post.id = event["body"]["id"]
            post.stored_time = min(post.stored_time, event["time"])
        elif not self._is_refusal_expected(post, event):
            self._findings.add_violation("unexpected_response", str(event))
        if event["status"] == 200:
            post.saved_time = min(post.saved_time, event["time"])
            if len(set(event["body"]["holders"]) & set(self.member_ids) - {self.member_ids[post.node]}) < HOLDER_COUNT:
                self._findings.add_violation("invalid_holders", str(event))

    def _is_refusal_expected(self, post: Post, event: Event) -> bool:
        """A device learns of its addition with a delay, and again after the loss of its store."""
        return (
            event["status"] is None
            or (event["status"] in (429, 503) and bool(event["retry_after"]))
            or (event["status"] == 403 and post.channel == self.private_channel)
            or (
                event["status"] == 409
                and event["body"]["code"] == "not_followed"
                and post.node in (self.roles["since"], self.roles["pausing"])
            )
        )

    def get_generation(self, node: int, time: float) -> int:
        return max(state["generation"] for state in self._states if state["node"] == node and state["time"] <= time)

    def is_member(self, node: int, time: float) -> bool:
        is_removed = node == self.roles["removed"] and time > self.change_times[node, self.private_channel]
        return node != self.roles["revoked"] and not is_removed

    def precedes_addition(self, post: Post, node: int) -> bool:
        """Returns whether the author wrote post before it had learned that node was added."""
        return node == self.roles["added"] and post.members is not None and self.member_ids[node] not in post.members

    def may_be_pruned(self, post: Post, time: float) -> bool:
        return post.channel == EXPIRING_CHANNEL and post.start_time < self.times["days_pass"] < time

    def may_be_excluded(self, post: Post, node: int) -> bool:
        return node == self.roles["since"] and post.channel == LASTING_CHANNEL and post.start_time < self._since_time

    def is_hidden(self, post: Post, node: int) -> bool:
        """Returns whether node must never read post."""
        if post.channel != self.private_channel or node == post.node:
            return False
        was_written_offline = (
            post.node == self.roles["fast_clock"]
            and self.times["offline_posts_begin"] < post.start_time < self.times["offline_posts_end"]
        )
        return (
            node == self.roles["revoked"]
            or self.member_ids[node] in post.former_members
            or (node == self.roles["removed"] and was_written_offline)
        )

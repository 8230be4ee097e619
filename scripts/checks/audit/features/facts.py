"""What a record says was done: the posts, the roles and the changes of options."""

from __future__ import annotations

import math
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
    # Whether release 0.1.0 may have stored it, without a timestamp and without an order across channels.
    is_format_1: bool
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
        self._roster_times = {event["node"]: event["time"] for event in select_events(events, "roster_change")}
        self._format_2_times = {e["node"]: e["time"] for e in select_events(events, "upgrade") if e["is_format_1"]}
        # The first sample in which the added node knows that it is a member.
        self._addition_time = min(
            (
                sample["time"]
                for sample in select_events(events, "status")
                if sample["node"] == self.roles["added"]
                and sample["body"]["channels"][self.private_channel]["access"] in ("readable", "awaiting_key")
            ),
            default=self.times["quiet"],
        )
        for event in select_events(events, "post"):
            self._add_request(event)
        findings.counts["posts_stored"] = sum(post.id is not None for post in self.posts.values())
        findings.counts["posts_with_receipt"] = sum(post.saved_time < math.inf for post in self.posts.values())

    def _add_request(self, event: Event) -> None:
        fields = [event[name] for name in ("label", "node", "channel", "post_index", "payload_hash", "start_time")]
        fields += [event["members"], event["former_members"]]
        fields.append(event["start_time"] < self._format_2_times.get(event["node"], 0))
        post = self.posts.setdefault(event["label"], Post(*fields))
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
        if event["status"] == 403:
            is_addition_unknown = post.node == self.roles["added"] and event["start_time"] < self._addition_time
            is_excluded = is_addition_unknown or not self.is_member(post.node, event["time"])
            return post.channel == self.private_channel and is_excluded
        if event["status"] == 409:
            is_excluded = post.channel in self.list_excluded_channels(post.node, event["start_time"], event["time"])
            return is_excluded and event["body"]["code"] == "not_followed"
        return event["status"] is None or (event["status"] in (429, 503) and bool(event["retry_after"]))

    def list_excluded_channels(self, node: int, start_time: float, end_time: float) -> set[str]:
        """Returns the channels that node had paused or did not follow at some time in the interval."""
        states = [state for state in self._states if state["node"] == node and state["time"] <= end_time]
        first_index = max(0, sum(state["time"] <= start_time for state in states) - 1)
        return {state["unfollowed_channel"] for state in states[first_index:] if state["unfollowed_channel"]}

    def get_generation(self, node: int, time: float) -> int:
        return max(int(state["generation"]) for state in self._states if state["node"] == node and state["time"] <= time)

    def is_member(self, node: int, time: float) -> bool:
        is_removed = node == self.roles["removed"] and time > self._roster_times[node]
        return node != self.roles["revoked"] and not is_removed

    def precedes_addition(self, post: Post, successor: Post, node: int) -> bool:
        """Returns whether node's addition was unknown to the author at post, and to node itself at successor."""
        return (
            node == self.roles["added"]
            and post.channel == self.private_channel
            and self.member_ids[node] not in (post.members or [])
            and successor.start_time < self._addition_time
        )

    def may_be_pruned(self, post: Post, time: float) -> bool:
        return post.channel == EXPIRING_CHANNEL and post.start_time < self.times["days_pass"] < time

    def may_be_excluded(self, post: Post, node: int) -> bool:
        """Returns whether node's first `since` may exclude post."""
        is_old = post.start_time < self._since_time and (post.stored_time > self._format_2_times.get(post.node, 0))
        return node == self.roles["since"] and post.channel == LASTING_CHANNEL and is_old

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

"""Checks a record of the features' scenario."""

from __future__ import annotations

from collections import defaultdict

from ..findings import Findings
from ..link_checks import ISOLATION_LIMIT_S, check_half_done_links, check_isolation
from ..record import Event, select_events
from ..timeline import Timeline
from .clients import DEVICE_STREAM, PRIVATE_PREFIX
from .facts import Facts, Post
from .stream_checks import StreamChecker

# Posts under correct clocks that are further apart than this sort by their time.
ORDER_TOLERANCE_S = 10

Streams = dict[tuple[int, str], StreamChecker]


class QuietPeriodChecker:
    """Checks the pages, streams and states of the nodes that were connected without a fault."""

    def __init__(self, events: list[Event], facts: Facts, streams: Streams, findings: Findings) -> None:
        self._events = events
        self._facts = facts
        self._streams = streams
        self._findings = findings
        self._start_time = events[0]["time"]
        self._deadline = select_events(events, "deadline")[0]["time"]
        self._nodes = events[0]["nodes"]
        generations = {node: facts.get_generation(node, self._start_time) for node in self._nodes}
        self._saved_posts = [post for post in facts.posts.values() if post.saved_time < self._start_time]
        # An online author must save these, so they are owed at the deadline too.
        self._stored_posts = [
            post
            for post in facts.posts.values()
            if post.stored_time < self._start_time <= post.saved_time
            and post.generations == {generations.get(post.node)}
            and (post.channel != facts.private_channel or facts.is_member(post.node, self._deadline))
        ]

    def check_period(self) -> None:
        first_pages: dict[str, Event] = {}
        for history in select_events(self._events, "history"):
            self._check_history(history)
            if history["purpose"] == "deadline":
                self._compare_orders(first_pages.setdefault(history["channel"], history), history)
        for state in select_events(self._events, "final_state"):
            self._check_state(state)
        if self._facts.times["revocation"] < self._start_time:
            self._check_revocation()

    def _check_revocation(self) -> None:
        """Once every node has had the time to link and compare, the revoked device is neither a peer nor a holder."""
        revoked_id = self._facts.member_ids[self._facts.roles["revoked"]]
        for event in self._events:
            if event.get("node") in self._nodes and event.get("start_time", 0) > self._start_time + ISOLATION_LIMIT_S:
                if event["kind"] == "status" and any(link["peer"] == revoked_id for link in event["body"]["links"]):
                    self._findings.add_violation("revoked_peer", f"node {event['node']} at {event['time']} s")
                elif event["kind"] == "post" and event["status"] == 200 and revoked_id in event["body"]["holders"]:
                    self._findings.add_violation("revoked_holder", str(event))

    def _select_owed(self, posts: list[Post], node: int, channel: str) -> list[Post]:
        if channel == self._facts.private_channel and not self._facts.is_member(node, self._deadline):
            return []
        return [
            post
            for post in posts
            if post.channel == channel
            and not self._facts.may_be_pruned(post, self._deadline)
            and (self._facts.times["since_lowered"] < self._start_time or not self._facts.may_be_excluded(post, node))
        ]

    def _check_history(self, history: Event) -> None:
        node, channel, labels = history["node"], history["channel"], set(history["labels"])
        name = f"node {node} in {channel} at {history['time']} s"
        posts = [self._facts.posts[label] for label in history["labels"] if label in self._facts.posts]
        self._findings.counts["history_messages"] += len(posts)
        if len(labels) < len(history["labels"]):
            self._findings.add_violation("history_duplicate", name)
        for post in posts:
            if self._facts.is_hidden(post, node):
                self._findings.add_violation("leak", f"the history of {name} has {post.label}")
        if history["purpose"] == "claim":
            self._findings.counts["claims_checked"] += history["complete"]
            for post in self._select_owed(self._saved_posts, node, channel):
                if history["complete"] and post.label not in labels:
                    self._findings.add_violation("false_caught_up", f"{name} lacks {post.label}")
            return
        self._check_order(posts, name)
        for post in self._select_owed(self._saved_posts + self._stored_posts, node, channel):
            self._findings.counts["owed_messages"] += 1
            if post.label not in labels:
                self._findings.add_violation("incomplete", f"{name} lacks {post.label}")
            for stream in (channel, DEVICE_STREAM):
                if self._streams[node, stream].delivery_times.get(post.label, self._deadline) >= self._deadline:
                    self._findings.add_violation("undelivered", f"node {node} in {stream} lacks {post.label}")

    def _check_order(self, posts: list[Post], name: str) -> None:
        last_indexes: dict[object, int] = defaultdict(int)
        latest_start_time = 0.0
        for post in posts:
            if post.get_disk() is None:
                continue
            if post.index < last_indexes[post.get_disk()]:
                self._findings.add_violation("history_order", f"{name} has {post.label} after a later one")
            last_indexes[post.get_disk()] = post.index
            # While all clocks step, more than one is wrong.
            has_correct_clock = post.node != self._facts.roles["fast_clock"] and not post.is_format_1
            if has_correct_clock and post.start_time < self._facts.times["clock_step"]:
                if post.saved_time + ORDER_TOLERANCE_S < latest_start_time:
                    self._findings.add_violation("history_order", f"{name} has {post.label} after newer posts")
                latest_start_time = max(latest_start_time, post.start_time)

    def _compare_orders(self, first: Event, second: Event) -> None:
        common_labels = set(first["labels"]) & set(second["labels"])
        common_labels -= {label for label, post in self._facts.posts.items() if post.is_format_1}
        orders = [[label for label in history["labels"] if label in common_labels] for history in (first, second)]
        if orders[0] != orders[1]:
            description = f"nodes {first['node']} and {second['node']} in {first['channel']}"
            self._findings.add_violation("history_disagreement", description)

    def _check_state(self, state: Event) -> None:
        for post in self._stored_posts:
            if post.label in state["unsaved"]:
                self._findings.add_violation("never_saved", f"{post.label} at {state['time']} s")
        for channel in state["samples"][0]:
            if not any(sample[channel]["caughtUp"] for sample in state["samples"]):
                self._findings.add_violation("not_caught_up", f"node {state['node']}: {state['samples'][-1][channel]}")


def check_files(events: list[Event], facts: Facts, findings: Findings) -> None:
    """No disk has a private plaintext, or a message that its node has pruned."""
    last_labels = {(history["node"], history["channel"]): history for history in select_events(events, "history")}
    kept_labels = {key: set(history["labels"]) for key, history in last_labels.items()}
    for event in select_events(events, "files"):
        findings.counts["plaintexts_on_disks"] += len(event["labels"])
        for label in event["labels"]:
            post = facts.posts.get(label)
            if label.startswith(PRIVATE_PREFIX):
                findings.add_violation("plaintext", f"node {event['node']} stores {label}")
            elif (
                post is not None
                and post.node == event["node"] != facts.roles["revoked"]
                and post.saved_time < facts.times["days_pass"]
                and facts.may_be_pruned(post, event["time"])
                and label not in kept_labels[post.node, post.channel]
            ):
                findings.add_violation("plaintext", f"node {event['node']} has pruned {label}, and stores it")


def check_record(events: list[Event]) -> Findings:
    findings = Findings()
    if not select_events(events, "end"):
        findings.add_violation("incomplete_run", "the record has no end event")
        return findings
    facts = Facts(events, findings)
    streams: Streams = {}
    for event in events:
        if event["kind"] in ("exit", "client_error", "history_error"):
            findings.add_violation(event["kind"], str(event))
        elif event["kind"] == "command" and event["status"] not in (200, 204):
            findings.add_violation("unexpected_response", str(event))
        elif event["kind"] == "load":
            findings.update_maximum("load_average", event["load_average"])
            findings.update_maximum("script_scheduling_delay_s", event["delay_s"])
        elif event["kind"] in ("delivery", "stream_error"):
            key = event["node"], event["stream"]
            if key not in streams:
                streams[key] = StreamChecker(*key, facts, findings)
            streams[key].check_event(event)
    for start, end in zip(select_events(events, "quiet"), select_events(events, "quiet_end"), strict=True):
        QuietPeriodChecker(events[events.index(start) : events.index(end)], facts, streams, findings).check_period()
    check_files(events, facts, findings)
    timeline = Timeline(events)
    # The status is sampled only after the upgrade, during which the two releases cannot link.
    timeline.ticks = timeline.get_ticks(facts.times["roles"], timeline.end_time)
    check_isolation(timeline, findings)
    check_half_done_links(timeline, findings)
    if not findings.counts["stream_errors_pruned"]:
        findings.add_violation("nothing_pruned", "the absent node's readers were told of no gap")
    return findings

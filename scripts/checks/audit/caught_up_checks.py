"""Promise 2: each sampled caughtUp is compared with the messages that the node's log had at the time."""

from __future__ import annotations

import bisect
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from .delivery_checks import DeliveryTimes, list_copies, list_online_holders
from .findings import Findings
from .link_checks import check_durations
from .posts import Disk, Posts
from .record import Event, select_events
from .timeline import TICK_S, Tick, Timeline, is_online

MAX_REACH_S = 30
MAX_CLAIM_DELAY_S = 30
# A post that was saved this recently counts as a live message in flight.
IN_FLIGHT_S = 5
# After a pause of this length every peer has closed its link.
MIN_SUSPENSION_S = 10

# By node, channel and disk generation, then message id.
Offsets = dict[tuple[int, str, int], dict[str, int]]


def collect_offsets(events: list[Event]) -> Offsets:
    offsets: Offsets = defaultdict(dict)
    for event in events:
        if event["kind"] == "delivery":
            offsets[event["node"], event["channel"], event["generation"]][event["id"]] = event["offset"]
        elif event["kind"] == "snapshot":
            offsets[event["node"], event["channel"], event["generation"]].update(zip(event["ids"], itertools.count(1)))
    return offsets


def find_join_time(timeline: Timeline, sample: Event, channel: str) -> float | None:
    """Returns the time since which the node has been online and a follower, or None if it is not both."""
    join_time = None
    for state in reversed(timeline.get_states(sample["node"], 0, sample["time"])):
        if not is_online(state) or state["unfollowed_channel"] == channel:
            break
        join_time = state["time"]
    return join_time


def is_first_after_wake_up(timeline: Timeline, sample: Event) -> bool:
    """Returns whether the request was sent during a long pause, and answered after it."""
    state, *later_states = timeline.get_states(sample["node"], sample["start_time"], sample["time"])
    return bool(state["paused"] and later_states and later_states[0]["time"] - state["time"] >= MIN_SUSPENSION_S)


class CaughtUpChecker:
    def __init__(self, timeline: Timeline, posts: Posts, delivery_times: DeliveryTimes, findings: Findings) -> None:
        self._timeline = timeline
        self._posts = posts
        self._delivery_times = delivery_times
        self._findings = findings

    def check_events(self, events: list[Event]) -> None:
        samples_by_session: dict[tuple[int, str, int, float], list[Event]] = defaultdict(list)
        for sample in select_events(events, "status"):
            for channel, status in sample["body"]["channels"].items():
                self._findings.counts["statuses_after_wake_up"] += is_first_after_wake_up(self._timeline, sample)
                if not status["caughtUp"]:
                    continue
                self._findings.counts["caught_up_claims"] += 1
                if not sample["body"]["links"]:
                    self._report_violation("caught_up_without_link", sample, channel, str(status))
                if (join_time := find_join_time(self._timeline, sample, channel)) is not None:
                    samples_by_session[sample["node"], channel, sample["generation"], join_time].append(sample)
        offsets = collect_offsets(events)
        for (node, channel, generation, join_time), samples in samples_by_session.items():
            self._check_session(samples, channel, join_time, offsets[node, channel, generation])
        self._check_claim_delays(offsets)

    def _check_claim_delays(self, offsets: Offsets) -> None:
        """A member that has a working link and every saved post, apart from those in flight, must report caughtUp."""

        @functools.cache
        def list_required_counts(node: int, channel: str, generation: int) -> list[float]:
            """Returns the messageCount that covers each prefix of the saved posts."""
            post_offsets = (offsets[node, channel, generation].get(post.id or "", math.inf) for post in saved[channel])
            return list(itertools.accumulate([0.0, *post_offsets], max))

        def list_missing_claims(tick: Tick) -> Iterator[str]:
            for node in {node for node, _ in tick.working_links}:
                for channel, status in tick.statuses[node]["channels"].items():
                    counts = list_required_counts(node, channel, tick.states[node]["generation"])
                    index = bisect.bisect(saved[channel], tick.time - IN_FLIGHT_S, key=lambda post: post.saved_time)
                    is_complete = status["messageCount"] >= counts[index] and not tick.states[node]["disk_full"]
                    if is_complete and not status["caughtUp"]:
                        yield f"node {node} is complete in {channel} and not caught up"

        saved = self._posts.saved_by_channel
        check_durations(self._timeline, self._findings, "late_caught_up", MAX_CLAIM_DELAY_S, list_missing_claims)

    def _report_violation(self, kind: str, sample: Event, channel: str, description: str) -> None:
        self._findings.add_violation(kind, f"node {sample['node']}, {channel}, {sample['time']} s: {description}")

    def _check_session(self, samples: list[Event], channel: str, join_time: float, offsets: dict[str, int]) -> None:
        node = samples[0]["node"]
        ticks = self._timeline.get_ticks(join_time, samples[-1]["time"] + TICK_S)
        disks = {(holder, state["generation"]) for tick in ticks for holder, state in tick.states.items()}

        @functools.cache
        def list_reach_times(copies: frozenset[tuple[Disk, float]]) -> list[float]:
            return [
                tick.time
                for tick in ticks
                if any(tick.has_route(node, holder) for holder in list_online_holders(tick, dict(copies)))
            ]

        # The offset, and the times within reach, of each post that the first claim lacks.
        missing_posts: list[tuple[float, list[float]]] = []
        for post in self._posts.saved_by_channel[channel]:
            offset = offsets.get(post.id or "", math.inf)
            if post.saved_time < join_time and offset > samples[0]["body"]["channels"][channel]["messageCount"]:
                copies = frozenset(
                    (disk, math.ceil(max(time, join_time) / TICK_S) * TICK_S)
                    for disk, time in list_copies(post, self._timeline, self._delivery_times).items()
                    if disk in disks and disk[0] != node
                )
                if reach_times := list_reach_times(copies):
                    missing_posts.append((offset, reach_times))
        known_offsets = set(offsets.values())
        first_unknown_offset = next(offset for offset in itertools.count(1) if offset not in known_offsets)
        for sample in samples:
            message_count = sample["body"]["channels"][channel]["messageCount"]
            missing_posts = [(offset, times) for offset, times in missing_posts if offset > message_count]
            if not missing_posts:
                return
            reach_s = TICK_S * max(bisect.bisect(times, sample["start_time"]) for _, times in missing_posts)
            description = f"lacks {len(missing_posts)} posts saved before {join_time} s, within reach for {reach_s} s"
            if message_count >= first_unknown_offset:
                self._findings.counts["caught_up_claims_exempt_unread_log"] += 1
            elif reach_s >= MAX_REACH_S:
                self._report_violation("false_caught_up", sample, channel, description)
            elif is_first_after_wake_up(self._timeline, sample):
                self._report_violation("caught_up_after_wake_up", sample, channel, description)
            else:
                self._findings.counts["caught_up_claims_exempt_short_reach"] += 1
                self._findings.update_maximum("caught_up_with_missing_post_in_reach_s", reach_s)

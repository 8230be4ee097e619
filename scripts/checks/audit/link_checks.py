"""Promises 4 and 5, and the ticket rule, from the sampled status of each node."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterable

from .findings import Findings
from .record import Event, select_events
from .timeline import Tick, Timeline, is_online, label_components

ISOLATION_LIMIT_S = 30
HALF_DONE_LIMIT_S = 30
PENDING_HANDSHAKE_LIMIT_S = 60
TICKET_LIFETIME_S = 12


def check_durations(
    timeline: Timeline, findings: Findings, kind: str, limit_s: float, list_conditions: Callable[[Tick], Iterable[str]]
) -> None:
    """Adds a violation for each condition that list_conditions returns for more than limit_s in a row."""
    start_times: dict[str, float] = {}
    for tick in timeline.ticks:
        conditions = set(list_conditions(tick))
        for condition in sorted(start_times.keys() - conditions if tick is not timeline.ticks[-1] else start_times):
            start_time = start_times.pop(condition)
            findings.update_maximum(f"{kind}_s", tick.time - start_time)
            if tick.time - start_time > limit_s:
                findings.add_violation(kind, f"{condition} from {start_time} to {tick.time} s")
        for condition in conditions:
            start_times.setdefault(condition, tick.time)


def check_isolation(timeline: Timeline, findings: Findings) -> None:
    def list_separated_pairs(tick: Tick) -> Iterable[str]:
        for channel in [None, *timeline.followers]:
            # A replica's status names a channel by its id.
            edges = [
                (node, peer)
                for node, peer in tick.working_links
                if channel is None
                or all(
                    {channel, timeline.channel_ids[channel]}.intersection(tick.working_links[end]["channels"])
                    for end in ((node, peer), (peer, node))
                )
            ]
            labels = label_components(tick.route_labels, edges)
            nodes = [
                node
                for node in labels
                if channel is None
                or (node in timeline.followers[channel] and tick.states[node]["unfollowed_channel"] != channel)
            ]
            for first, second in itertools.combinations(nodes, 2):
                if tick.has_route(first, second) and labels[first] != labels[second]:
                    yield f"nodes {first} and {second} are separated in {channel or 'the membership'}"

    check_durations(timeline, findings, "isolation", ISOLATION_LIMIT_S, list_separated_pairs)


def check_half_done_links(timeline: Timeline, findings: Findings) -> None:
    """A partition that does not drop packets fails this check too, since its links would stay."""

    def list_one_sided_links(tick: Tick) -> Iterable[str]:
        for node, peer in tick.reported_links.keys() - tick.working_links.keys():
            yield f"node {node} reports a link to node {peer} that does not work"

    def list_pending_handshakes(tick: Tick) -> Iterable[str]:
        for node, status in tick.statuses.items():
            if status["pendingHandshakeCount"]:
                yield f"node {node} has pending handshakes, with peers {sorted(link['peer'] for link in status['links'])}"

    def list_broker_conflicts(tick: Tick) -> Iterable[str]:
        for (node, peer), link in tick.working_links.items():
            if node < peer and link["broker"] != tick.working_links[peer, node]["broker"]:
                yield f"nodes {node} and {peer} name different brokers"

    check_durations(timeline, findings, "one_sided_link", HALF_DONE_LIMIT_S, list_one_sided_links)
    check_durations(timeline, findings, "pending_handshake", PENDING_HANDSHAKE_LIMIT_S, list_pending_handshakes)
    check_durations(timeline, findings, "broker_conflict", HALF_DONE_LIMIT_S, list_broker_conflicts)


def is_broker_possible(timeline: Timeline, node: int, link: Event, start_time: float, end_time: float) -> bool:
    peer = timeline.indexes_by_id[link["peer"]]
    if link["broker"] == "self":
        return "public" in (timeline.members[node]["firewall"], timeline.members[peer]["firewall"])
    broker = timeline.indexes_by_id.get(link["broker"])
    if broker is None or broker in (node, peer):
        return False
    return any(map(is_online, timeline.get_states(broker, start_time, end_time))) and any(
        tick.is_same_side(broker, node) and tick.is_same_side(broker, peer)
        for tick in timeline.get_ticks(start_time, end_time + 1)
    )


def check_brokers(events: list[Event], timeline: Timeline, findings: Findings) -> None:
    previous_samples: dict[int, Event] = {}
    for sample in select_events(events, "status"):
        node = sample["node"]
        previous_sample = previous_samples.get(node, {"start_time": 0, "body": {"links": []}})
        previous_samples[node] = sample
        known_links = {(link["peer"], link["broker"]) for link in previous_sample["body"]["links"]}
        for link in sample["body"]["links"]:
            if sample["time"] < timeline.end_time and (link["peer"], link["broker"]) not in known_links:
                findings.counts["links_self_brokered" if link["broker"] == "self" else "links_brokered"] += 1
                start_time = previous_sample["start_time"] - TICKET_LIFETIME_S
                if not is_broker_possible(timeline, node, link, start_time, sample["time"]):
                    findings.add_violation("impossible_broker", f"node {node} at {sample['time']} s: {link}")

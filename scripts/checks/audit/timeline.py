"""The state of the nodes, their links and their routes over time, rebuilt from a record."""

from __future__ import annotations

import bisect
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from .record import Event, select_events

TICK_S = 0.25
# A node whose last status is older than this counts as having no links.
MAX_STATUS_AGE_S = 5


def label_components(nodes: Iterable[int], edges: Iterable[tuple[int, int]]) -> dict[int, int]:
    """Returns a label for each node, equal for two nodes if and only if edges connect them."""
    labels = {node: node for node in nodes}
    for first, second in edges:
        old_label, new_label = labels[first], labels[second]
        if old_label != new_label:
            labels = {node: new_label if label == old_label else label for node, label in labels.items()}
    return labels


@dataclass
class Tick:
    time: float
    states: dict[int, Event]
    side: list[int]
    # These have only the nodes that are running, unpaused, connected and not revoked.
    statuses: dict[int, Event]
    reported_links: dict[tuple[int, int], Event]
    working_links: dict[tuple[int, int], Event]
    route_labels: dict[int, int]

    def has_route(self, first: int, second: int) -> bool:
        return first in self.route_labels and self.route_labels[first] == self.route_labels.get(second)

    def is_same_side(self, first: int, second: int) -> bool:
        return (first in self.side) == (second in self.side)


def is_online(state: Event) -> bool:
    return bool(state["running"] and state["connected"] and not state["paused"])


class Timeline:
    def __init__(self, events: list[Event]) -> None:
        self.members = {event["index"]: event for event in select_events(events, "member")}
        self.indexes_by_id = {member["id"]: index for index, member in self.members.items()}
        self.followers: dict[str, list[int]] = defaultdict(list)
        for index, member in self.members.items():
            for channel in member["channels"]:
                self.followers[channel].append(index)
        self._histories: dict[tuple[str, int | None], list[Event]] = defaultdict(list)
        for event in events:
            if event["kind"] in ("state", "status", "partition", "damage", "store_deletion", "revocation"):
                self._histories[event["kind"], event.get("node")].append(event)
        # Only an overwrite can destroy a post and keep the next: a truncation or deletion destroys both.
        self.overwritten_outboxes = {
            (event["node"], event["generation"])
            for event in select_events(events, "damage")
            if event["file"] == "outbox" and event["damage"] == "overwrite"
        }
        self.channel_ids: dict[str, str] = {
            name: channel["id"]
            for sample in select_events(events, "status")
            for name, channel in sample["body"]["channels"].items()
        }
        self.end_time: float = select_events(events, "end")[0]["time"]
        self.ticks = [self._build_tick(index * TICK_S) for index in range(int(self.end_time / TICK_S))]

    def get_ticks(self, start_time: float, end_time: float) -> list[Tick]:
        return self.ticks[max(0, int(start_time / TICK_S)) : int(end_time / TICK_S) + 1]

    def get_states(self, node: int, start_time: float, end_time: float) -> list[Event]:
        """Returns each state that the node had between start_time and end_time."""
        history = self._histories["state", node]
        first_index = max(0, bisect.bisect(history, start_time, key=lambda event: event["time"]) - 1)
        return history[first_index : bisect.bisect(history, end_time, key=lambda event: event["time"])]

    def find_segment_damage_time(self, node: int, channel: str, end_time: float) -> float | None:
        """Returns the time of the last damage to a segment of channel, or None if the store was deleted since."""
        deletion = self._find_latest("store_deletion", node, end_time)
        damage_times = [
            float(event["time"])
            for event in self._histories["damage", node]
            if (deletion["time"] if deletion else 0) < event["time"] <= end_time
            and event["file"].startswith(f"channel-{self.channel_ids[channel]}/")
            and event["file"].endswith(".segment")
        ]
        return max(damage_times, default=None)

    def has_reported_link(self, node: int, start_time: float, end_time: float) -> bool:
        return any(
            start_time < sample["start_time"] and sample["time"] < end_time and sample["body"]["links"]
            for sample in self._histories["status", node]
        )

    def _find_latest(self, kind: str, node: int | None, time: float) -> Event | None:
        history = self._histories[kind, node]
        index = bisect.bisect(history, time, key=lambda event: event["time"])
        return history[index - 1] if index else None

    def _build_tick(self, time: float) -> Tick:
        states = {node: state for node in self.members if (state := self._find_latest("state", node, time))}
        online_nodes = [
            node for node, state in states.items() if is_online(state) and not self._find_latest("revocation", node, time)
        ]
        partition = self._find_latest("partition", None, time)
        tick = Tick(time, states, partition["side"] if partition else [], {}, {}, {}, {})
        for node in online_nodes:
            sample = self._find_latest("status", node, time)
            if sample is None or time - sample["time"] > MAX_STATUS_AGE_S:
                continue
            if all(map(is_online, self.get_states(node, sample["time"], time))):
                tick.statuses[node] = sample["body"]
                for link in sample["body"]["links"]:
                    tick.reported_links[node, self.indexes_by_id[link["peer"]]] = link
        tick.working_links = {
            (node, peer): link
            for (node, peer), link in tick.reported_links.items()
            if (peer, node) in tick.reported_links and tick.is_same_side(node, peer)
        }
        contact_edges = [
            (node, contact)
            for contact in online_nodes
            if self.members[contact]["firewall"] == "public"
            for node in online_nodes
            if tick.is_same_side(node, contact)
        ]
        tick.route_labels = label_components(online_nodes, [*tick.working_links, *contact_edges])
        return tick

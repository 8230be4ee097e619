"""The features max_bytes, on_demand and evict of run_load.py."""

from __future__ import annotations

import random
import time
from collections.abc import Callable
from typing import Any
from urllib.parse import quote

BUDGET_FEATURES = {"max_bytes", "on_demand", "evict"}
# With eight nodes and two revocations, three members other than the author then remain as holders.
MAX_LIMITED_COUNT = 2
LARGE_CHANNELS = ("busy", "all")
MIN_MAX_BYTES = 8 << 20
PEER_PAGE_SIZE = 30

Node = Any  # A netlab.LabNode with the attributes that run_load.py adds.


class BudgetLoad:
    def __init__(self, run: Any) -> None:
        """run is the LoadRun, whose followers are complete."""
        self._run = run
        generator = run.create_random("budgets")
        # channel -> the followers that may be limited when the load ends
        self._candidates: dict[str, list[Node]] = {
            channel: generator.sample(nodes, min(MAX_LIMITED_COUNT, len(nodes) - 1) or 1) if run.features & BUDGET_FEATURES else []
            for channel, nodes in run.followers.items()
        }
        self._caches: set[tuple[str, str]] = set()
        self._on_demand: set[tuple[str, str]] = set()

    def is_cache(self, node: Node, channel: str) -> bool:
        return (node.name, channel) in self._caches

    def is_on_demand(self, node: Node, channel: str) -> bool:
        return (node.name, channel) in self._on_demand

    def set_initial_limits(self) -> None:
        """Limits one follower of each large channel before its first message, so that it evicts several times."""
        for channel in LARGE_CHANNELS if "max_bytes" in self._run.features else ():
            self._set_max_bytes(self._candidates[channel][0], channel, MIN_MAX_BYTES)

    def inject_fault(self, feature: str, node: Node, generator: random.Random, wait_for_duration: Callable[[], None]) -> None:
        followers = self._run.followers if feature == "on_demand" else self._candidates
        channels = [channel for channel, nodes in followers.items() if node in nodes]
        if not channels:
            return
        channel = generator.choice(channels + [name for name in channels if name in LARGE_CHANNELS])
        if feature == "on_demand":
            self._run.set_options(node, channel, priority="on-demand")
            self._run.read_history(node, channel, generator.choice((7, 50, 200)), 4, preview=True)
            wait_for_duration()
            if generator.random() < 0.6:
                self._run.set_options(node, channel, priority="normal")
            return
        if feature == "max_bytes":
            request = self._run.start_thread(self._set_max_bytes, node, channel, generator.choice((MIN_MAX_BYTES, MIN_MAX_BYTES, 12 << 20)))
        else:
            request = self._run.start_thread(self._evict_channel, node, channel, generator.choice((0, 2000, 25_000)))
        if generator.random() < 0.6:
            time.sleep(generator.choice((0.03, 0.3, 2)) * generator.random())
            self._run.stop_node(node)
            request.join()
            if node.name in self._run.volumes:
                self._run.cut_power(node, generator)
            self._run.start_node(node)
        request.join()
        if feature == "evict":
            wait_for_duration()
            self._run.set_options(node, channel)

    def set_final_options(self) -> None:
        """Leaves one follower of each channel on demand, for the final pages from peers."""
        for channel, nodes in self._candidates.items() if "on_demand" in self._run.features else ():
            node = nodes[-1]
            if node in self._run.nodes and len(self._run.followers[channel]) > 2:
                self._on_demand.add((node.name, channel))
                self._run.set_options(node, channel, priority="on-demand")

    def read_final_state(self, node: Node) -> None:
        """Records the whole history of each limited channel, through peers, and the size of each cache on disk."""
        for channel in sorted(node.followed):
            if self.is_cache(node, channel) or self.is_on_demand(node, channel):
                self._run.read_history(node, channel, PEER_PAGE_SIZE, 1000, preview=True, is_final=True)
            progress = (node.last_status or {"channels": {}})["channels"].get(channel)
            if progress and self.is_cache(node, channel):
                paths = (node.store_directory / f"channel-{progress['id']}").glob("*")
                view_number = node.current_views[channel].number
                disk_bytes = sum(path.stat().st_size for path in paths if path.exists())
                self._run.record_event("cache_size", node=node.name, disk=node.disk, channel=channel, view=view_number, disk_bytes=disk_bytes, progress=progress)

    def _set_max_bytes(self, node: Node, channel: str, max_bytes: int) -> None:
        self._caches.add((node.name, channel))
        self._run.set_options(node, channel, max_bytes=max_bytes)

    def _evict_channel(self, node: Node, channel: str, timeout_ms: int) -> None:
        self._caches.add((node.name, channel))
        node.followed.discard(channel)
        path = f"/v1/channels/{quote(channel, safe='')}/evict?timeout_ms={timeout_ms}"
        self._run.send_request(node, "unfollow", "POST", path, channel=channel, is_eviction=True)

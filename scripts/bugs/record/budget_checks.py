"""Checks the devices with max_bytes, an on-demand or an evicted channel in a record, against the promises and docs/budgets.md."""

from __future__ import annotations

import math
from collections import defaultdict
from typing import Any

BUDGET_KINDS = dict.fromkeys(
    (
        "limited_holder", "false_pruned", "unreported_gap", "eviction_without_handover", "early_eviction", "limit_exceeded",
        "on_demand_traffic", "false_complete", "page_unavailable",
    ),
    "budgets.md",
)
DEVICE_STREAM = "*"
RECORD_OVERHEAD_BYTES = 512  # An upper bound on what a message adds to its payload on disk.
IN_FLIGHT_S = 5.0
REACH_S = 30.0

Event = dict[str, Any]
Post = Any  # A check_record.Post.


class Budgets:
    """A follower *may be a cache* from the start of its first request for max_bytes or an eviction.

    It *is limited* from the reply to such a request, or to one for on-demand, until the start of any request that may end that.
    """

    def __init__(self, checker: Any) -> None:
        """checker is the Checker, with its timeline built."""
        self._checker = checker
        self._events: dict[str, list[Event]] = checker.events
        self.cache_times: dict[tuple[str, str], float] = {}
        self._intervals: dict[tuple[str, str, str], list[tuple[float, float]]] = defaultdict(list)
        requests = self._events["follow"] + self._events["unfollow"]
        for event in requests:
            key, options = (event["node"], event["channel"]), event.get("options", {})
            if event.get("is_eviction") or options.get("max_bytes"):
                self.cache_times[key] = min(event["start"], self.cache_times.get(key, math.inf))
            if event["status"] != 200:
                continue
            later = [other for other in requests if (other["node"], other["channel"]) == key and other is not event and other["time"] > event["start"]]
            if options.get("max_bytes"):
                self._add_interval(event, "max_bytes", [other["start"] for other in later if other["type"] == "unfollow"])
            if options.get("priority") == "on-demand":
                ends = [other["start"] for other in later if other["type"] == "unfollow" or other["options"].get("priority", "on-demand") != "on-demand"]
                self._add_interval(event, "on_demand", ends + [start for start, end in checker.intervals[event["node"], "retiring"] if end > event["start"]])
            if event.get("is_eviction") and event["reply"]["evicted"]:
                faults = self._events["damage"] + self._events["file_fault"]  # Only its store makes such a device a cache.
                ends = [fault["time"] for fault in faults if fault["disk"] == event["disk"] and fault["time"] > event["start"]]
                self._add_interval(event, "evicted", [*ends, checker.disks[event["disk"]]["end"]])

    def _add_interval(self, event: Event, reason: str, ends: list[float]) -> None:
        self._intervals[event["node"], event["channel"], reason].append((event["time"], min(ends, default=math.inf)))

    def may_be_cache(self, node: str, channel: str, time: float = math.inf) -> bool:
        return self.cache_times.get((node, channel), math.inf) < time

    def may_be_limited(self, node: str, channel: str, start: float, end: float) -> bool:
        intervals = self._checker.exclusions.get((node, channel, "on_demand"), ())
        return self.may_be_cache(node, channel, end) or any(first <= end and start <= last for first, last, _ in intervals)

    def is_limited(self, node: str, channel: str, start: float, end: float, has_option: bool = False) -> bool:
        """Returns whether node is limited from start to end. has_option requires max_bytes or on-demand."""
        reasons = ("max_bytes", "on_demand") if has_option else ("max_bytes", "on_demand", "evicted")
        return any(self._has_interval(node, channel, reason, start, end) for reason in reasons)

    def _has_interval(self, node: str, channel: str, reason: str, start: float, end: float) -> bool:
        return any(first < start and end < last for first, last in self._intervals.get((node, channel, reason), ()))

    def is_copy_owed(self, post: Post, disk: str, time: float) -> bool:
        """Returns whether a surviving disk that had post implies a copy at time. A cache's own and earlier messages are on three other members."""
        checker = self._checker
        node = checker.disks[disk]["node"]
        cache_time = self.cache_times.get((node, post.channel), math.inf)
        if cache_time > time:
            return True
        was_holder: bool = post.node == node or post.copies.get(disk, math.inf) < cache_time
        loss_times = [min(fields["end"], checker.damaged.get(other, math.inf)) for other, fields in checker.disks.items() if fields["node"] != node]
        return was_holder and sum(min(cache_time, post.start) < loss_time < time for loss_time in loss_times) < 3

    def run_checks(self) -> None:
        self._check_holders()
        self._check_pruned_errors()
        self._check_statuses()
        self._check_handovers()
        self._check_on_demand_streams()
        self._check_final_caches()
        self._check_pages()

    def _check_holders(self) -> None:
        checker = self._checker
        for event, post in checker.state_events:
            for holder in map(checker.names.get, event["reply"]["holders"]):
                if self.is_limited(holder, post.channel, post.start, event["time"]):
                    checker.report("limited_holder", f"{post.key} in {post.channel} (posted {post.start}) on {event['disk']} at {event['time']} has the holder {holder}")

    def _check_pruned_errors(self) -> None:
        """Only retention and a device's own limit remove messages from its streams."""
        checker = self._checker
        for read in self._events["read"]:
            if read["status"] == 410 and read["reply"]["code"] == "pruned":
                node, time = read["node"], read["time"]
                channels = [channel for channel, nodes in checker.setup["followers"].items() if node in nodes and read["channel"] in (channel, DEVICE_STREAM)]
                has_expiry = any(expiry < time for expiry in checker.expiry_times)
                if not any(self.may_be_cache(node, channel, time) or has_expiry and channel in checker.setup["retained_channels"] for channel in channels):
                    checker.report("false_pruned", f"{read['disk']}/{read['channel']} view {read['view']} at {time}: {read['reply']}")

    def _check_statuses(self) -> None:
        checker = self._checker
        evicted = {(event["node"], event["channel"]) for event in self._events["unfollow"] if event.get("is_eviction")}
        limits = {key: min(event["options"].get("max_bytes", math.inf) for event in self._events["follow"] if (event["node"], event["channel"]) == key) for key in self.cache_times.keys() - evicted}
        for node, statuses in checker.statuses.items():
            reported: set[str] = set()
            for event in statuses:
                start, end = event["start"], event["time"]
                for channel, progress in event["reply"]["channels"].items():
                    location = f"{event['disk']}/{channel} at {start}"
                    is_on_demand = self._has_interval(node, channel, "on_demand", start, end)
                    has_max_bytes = self._has_interval(node, channel, "max_bytes", start, end)
                    if is_on_demand and progress["priority"] != "on-demand" or has_max_bytes and not progress["maxBytes"]:
                        checker.report("options_lost", f"{location}: {progress}")
                    elif progress.get("limited") and not self.may_be_limited(node, channel, start, end) or (is_on_demand or has_max_bytes) and not progress["limited"]:
                        checker.report("status_fields", f"{location}: limited={progress['limited']}")
                    if is_on_demand and progress["caughtUp"]:
                        checker.report("false_caught_up", f"{location} is on demand")
                    if progress["floorOffset"] and (node, channel) in limits and channel not in {*checker.setup["retained_channels"], *reported}:
                        reported.add(channel)
                        posted_bytes = sum(post.size + RECORD_OVERHEAD_BYTES for post in checker.posts.values() if post.channel == channel and post.start < end)
                        if posted_bytes < limits[node, channel] / 2:
                            checker.report("early_eviction", f"{location}: floorOffset={progress['floorOffset']} after {posted_bytes} bytes")

    def _check_handovers(self) -> None:
        """A former holder evicts nothing before it has had three other members in reach, and no unsaved own post."""
        checker = self._checker
        evictions = [(event, event["channel"]) for event in self._events["unfollow"] if event.get("is_eviction") and event["status"] == 200 and event["reply"]["evicted"]]
        for event, channel in evictions:
            for state, post in checker.state_events:
                is_earlier = post.channel == channel and post.stored.get(event["disk"], math.inf) < event["start"]
                if is_earlier and state["disk"] == event["disk"] and state["start"] > event["time"] and state["reply"]["state"] == "stored" and not checker.may_be_saved_again(post, state):
                    checker.report("eviction_without_handover", f"{event['disk']}/{channel} was evicted at {event['time']}; {post.key} is stored at {state['time']}")
        for (node, channel), cache_time in self.cache_times.items():
            disk = checker.get_disk(node, cache_time)
            if channel in checker.setup["retained_channels"] or not any(post.node != node and time < cache_time for post, time in checker.arrivals[disk, channel].items()):
                continue
            times = [event["time"] for event, name in evictions if (event["disk"], name) == (disk, channel)]
            times += [event["time"] for event in checker.statuses[node] if event["disk"] == disk and event["reply"]["channels"].get(channel, {}).get("floorOffset")]
            mask = checker.get_mask(cache_time - IN_FLIGHT_S, min(times, default=math.inf) + IN_FLIGHT_S)
            if times and disk not in checker.damaged and sum(bool(checker.reach[node, other] & mask) for other in checker.nodes if other != node) < 3:
                checker.report("eviction_without_handover", f"{disk}/{channel} evicted by {min(times)}, with fewer than three members in reach since {cache_time}")

    def _check_on_demand_streams(self) -> None:
        checker = self._checker
        for (disk, channel), arrivals in checker.arrivals.items():
            node = checker.disks[disk]["node"]
            posts = [post for post, time in arrivals.items() if post.node != node and self._has_interval(node, channel, "on_demand", post.start - IN_FLIGHT_S, time)]
            if posts:
                checker.report("on_demand_traffic", f"{disk}/{channel} delivered {len(posts)} posts, such as {posts[0].key} (posted {posts[0].start}) at {arrivals[posts[0]]}")

    def _list_final_posts(self, channel: str, phase: int) -> set[Post]:
        """Returns the unexpired posts that all followers without a limit have at the end of phase."""
        checker = self._checker
        time = self._events["settled"][phase]["time"]
        streams = [
            posts for (other_phase, disk, name), posts in checker.final_contents.items()
            if (other_phase, name) == (phase, channel) and not self.may_be_cache(checker.disks[disk]["node"], channel)
            and not any(end > time for _, end, _ in checker.list_exclusions(checker.disks[disk]["node"], channel))
        ]
        return {post for post in set.intersection(*streams) if not checker.is_expired(post)} if streams else set()

    def _check_final_caches(self) -> None:
        """At the end a cache is current and within its limit, and its following reader has had each message, or an error after its post."""
        checker = self._checker
        for event in self._events["cache_size"]:
            node, channel, progress, phase = event["node"], event["channel"], event["progress"], checker.get_phase(event["time"])
            location = f"{event['disk']}/{channel} at {event['time']}"
            if progress["handingOver"] or progress["maxBytes"] and max(event["disk_bytes"], progress["storedBytes"]) > 1.1 * progress["maxBytes"]:
                checker.report("limit_exceeded", f"{location} has {event['disk_bytes']} bytes on disk: {progress}")
            if any(end > event["time"] for _, end, _ in checker.list_exclusions(node, channel)):
                continue
            expected_posts = self._list_final_posts(channel, phase)
            statuses = [status for status in self._events["status"] if status["is_final"] and status["status"] == 200 and checker.get_phase(status["time"]) == phase]
            others = [status["reply"]["channels"].get(channel) for status in statuses if not self.may_be_limited(status["node"], channel, status["start"], status["time"])]
            if any(other and other["caughtUp"] for other in others) and not progress["caughtUp"]:
                checker.report("slow_caught_up", f"{location} is a cache: {progress}")
            view = checker.views[event["view"]]
            delivered = {entry[0] for entry in view["entries"]}
            # A reader from the start is not told of what was removed before its first message.
            first_time = next((time for post, _, time, _ in view["entries"] if post), math.inf if progress["floorOffset"] else 0)
            last_gap_time = max([first_time, *(time for post, _, time, _ in view["entries"] if post is None)])
            if missing := [post for post in expected_posts - delivered if post.start > last_gap_time]:
                checker.report("unreported_gap", f"{location}: view {view['view']} lacks {len(missing)} posts after its last gap at {last_gap_time}, such as {missing[0].key} (posted {missing[0].start})")

    def _is_owed_to_page(self, post: Post, page: Event, walk_start: float, walk_posts: set[Post]) -> bool:
        """Returns whether a complete page must have post. One that is in flight to a device that has caught up is not owed."""
        checker, channel = self._checker, post.channel
        if checker.arrivals[page["disk"], channel].get(post, math.inf) < walk_start:
            return True
        if checker.is_before_since(page["node"], post, walk_start, page["time"]):
            return False
        disk = post.attempts[0]["disk"]
        if any(later.start > post.stored.get(disk, math.inf) and {attempt["disk"] for attempt in later.attempts} == {disk} for later in walk_posts if later):
            return True
        if any(message.get("preview") for message in page["reply"]["messages"]):
            nodes = [node for node in checker.setup["followers"][channel] if not self.may_be_cache(node, channel, page["time"])]
            disks = [checker.get_disk(node, page["time"]) for node in nodes]
            return bool(disks) and post.saved_time < walk_start and all(checker.arrivals[disk, channel].get(post, math.inf) < walk_start for disk in disks)
        window = checker.get_mask(walk_start - REACH_S, walk_start)
        return bool(post.saved_time < walk_start - REACH_S and checker.get_reach_mask(page["node"], post) & window == window)

    def _check_pages(self) -> None:
        """A complete page omits nothing in its range, and a limited device's final walk through peers has the whole history."""
        checker = self._checker
        for pages in checker.history_walks.values():
            node, channel = pages[0]["node"], pages[0]["channel"]
            if checker.was_non_member(node, channel):
                continue
            is_limited = self.may_be_limited(node, channel, pages[0]["start"], pages[-1]["time"])
            ranks: dict[Post, int] = checker.history_ranks.get(channel, {})
            ordered_posts = [post for post in sorted(ranks, key=ranks.__getitem__) if len({attempt["disk"] for attempt in post.attempts}) == 1]
            location, last_rank = f"{pages[0]['disk']}/{channel} walk {pages[0]['walk']}", -1.0
            walk_posts = {checker.posts.get(message["key"]) for page in pages for message in page["reply"]["messages"]}
            for page in pages:
                page_ranks = [ranks[post] for message in page["reply"]["messages"] if (post := checker.posts.get(message["key"])) in ranks and len(post.attempts) == 1]
                first_rank, last_rank = last_rank, math.inf if page["reply"]["next"] is None else max(page_ranks, default=last_rank)
                missing = [
                    post for post in ordered_posts
                    if page["reply"]["complete"] and first_rank < ranks[post] < last_rank and post not in walk_posts and not checker.is_expired(post, page["time"])
                    and self._is_owed_to_page(post, page, pages[0]["start"], walk_posts)
                ]
                if missing:
                    checker.report("false_complete" if is_limited else "complete_page_changed", f"{location} at {page['time']}, preview={page['preview']}, omits {len(missing)} messages, such as {missing[0].key} (saved {missing[0].saved_time})")
            if is_limited and pages[0]["is_final"] and pages[0]["preview"]:
                missing = list(self._list_final_posts(channel, checker.get_phase(pages[0]["time"])) - walk_posts)
                if missing:
                    completeness = [page["reply"]["complete"] for page in pages]
                    checker.report("page_unavailable", f"{location} at {pages[0]['time']} lacks {len(missing)} messages; {sum(completeness)} of {len(pages)} pages are complete")

"""Checks that a log keeps what it has delivered or acknowledged, and that a disk fault has only its documented effects."""

from __future__ import annotations

from typing import Any

STORAGE_KINDS = {"delivered_lost": "S7", "acknowledged_lost": "B1 S1", "other_channel_error": "S9", "full_disk_holder": "S8", "hung_sync_holder": "S10"}
DEVICE_STREAM = "*"
FAULT_MARGIN_S = 5.0  # An operation may fail for this time after the end of a fault.
FULL_DISK_DETECTION_S = 2.0
HUNG_SYNC_MARGIN_S = 0.5

Event = dict[str, Any]


class StorageChecks:
    def __init__(self, checker: Any) -> None:
        """checker is the Checker, with its model built."""
        self._checker = checker
        self._events: dict[str, list[Event]] = checker.events

    def run_checks(self) -> None:
        self._check_log_contents()
        self._check_error_scope()
        self._check_holder_disks()

    def _list_disk_errors(self, node: str) -> list[tuple[float, float, Event]]:
        """Returns the start, the end and the starting event of each disk error of node."""
        faults = {event["time"]: event for event in self._events["condition"] if (event["node"], event["condition"], event["is_active"]) == (node, "disk_error", True)}
        return [(start, end, faults[start]) for start, end in self._checker.intervals[node, "disk_error"]]

    def _check_log_contents(self) -> None:
        """A complete read from the start has each message that its disk has delivered, saved or held, also offline after a power loss."""
        checker = self._checker
        reads = {event["read"]: event for event in self._events["read"]}
        for event in self._events["read_end"]:
            read, disk, channel = reads.get(event["read"]), event["disk"], event["channel"]
            if event["outcome"] != "end" or read["follow"] or read["cursor"] or channel == DEVICE_STREAM or event.get("truncation"):
                continue
            if checker.may_omit_history(event["node"], channel) or checker.list_log_damage(disk, channel, event["time"]):
                continue
            read_posts = {post for post, _, _, other in checker.views[event["view"]]["entries"] if other is read}
            absent_posts = [post for post in checker.posts.values() if post.channel == channel and post not in read_posts and not checker.is_expired(post, event["time"])]
            for kind, list_times in (("delivered_lost", self._list_delivery_times), ("acknowledged_lost", self._list_save_times)):
                if missing := [post for post in absent_posts if any(time < event["start"] for time in list_times(post, disk))]:
                    checker.report(kind, f"{disk}/{channel} at {event['time']} lacks {len(missing)} messages, such as {missing[0].key} of {min(list_times(missing[0], disk))}")

    def _list_delivery_times(self, post: Any, disk: str) -> list[float]:
        streams = (self._checker.arrivals[disk, name] for name in (post.channel, DEVICE_STREAM))
        return [arrivals[post] for arrivals in streams if post in arrivals]

    def _list_save_times(self, post: Any, disk: str) -> list[float]:
        """Returns when post was reported as saved by disk, or on it. Omits a post that several disks have submitted."""
        if len({attempt["disk"] for attempt in post.attempts}) > 1:
            return []
        return [times[disk] for times in (post.saved, post.holder_disks) if disk in times]

    def _check_error_scope(self) -> None:
        """A fault in one channel's segments fails no post or read in another channel."""
        checker = self._checker
        for event in self._events["post"] + self._events["read"] + self._events["history"]:
            if event["status"] not in (500, 503, 507) or event["reply"].get("code") == "closed" or event["channel"] == DEVICE_STREAM:
                continue
            start, end = event["start"] - FAULT_MARGIN_S, event["time"]
            patterns = [fault.get("file_pattern", "") for first, last, fault in self._list_disk_errors(event["node"]) if first <= end and start <= last]
            channels = {checker.channels_by_id.get(pattern.split("/")[0].removeprefix("channel-")) for pattern in patterns}
            if channels and not {None, event["channel"]} & channels and not checker.has_condition(event["node"], "full_disk", start, end):
                checker.report("other_channel_error", f"{event['disk']}/{event['channel']} at {end}: {event['reply']}")

    def _check_holder_disks(self) -> None:
        """A device whose disk was full, or whose syncs hung, for a post's whole life is not its holder."""
        checker = self._checker
        # The fault full_power_loss leaves up to 5 MiB free, and a restart can free more.
        partly_full_nodes = {node for event in self._events["fault"] if event["fault"] == "full_power_loss" for node in event["nodes"]}
        hangs = {
            node: [(start, end) for start, end, fault in self._list_disk_errors(node) if fault["operation"] == "hang" and fault["file_pattern"] == "*"]
            for node in checker.nodes
        }
        for event, post in checker.state_events:
            for holder in filter(None, map(checker.names.get, event["reply"]["holders"])) if event["reply"]["state"] == "saved" else ():
                location = f"{post.key} in {post.channel} at {event['time']} has the holder {holder}"
                if holder not in partly_full_nodes and any(start + FULL_DISK_DETECTION_S < post.start and event["time"] < end for start, end in checker.intervals[holder, "full_disk"]):
                    checker.report("full_disk_holder", location)
                if any(start + HUNG_SYNC_MARGIN_S < post.start and event["time"] < end for start, end in hangs[holder]):
                    checker.report("hung_sync_holder", location)

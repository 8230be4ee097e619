"""Checks the short syncs, the notifications and the traffic totals of a record against docs/budgets.md."""

from __future__ import annotations

import math
from typing import Any

BACKGROUND_KINDS = dict.fromkeys(
    ("sync_timing", "sync_false_caught_up", "sync_unsaved_count", "notification_missing", "notification_content", "notification_false_gap", "traffic_totals"), "budgets.md"
)
MARGIN_S = 2.0
CLOCK_TOLERANCE_S = 0.01

Event = dict[str, Any]
Post = Any  # A check_record.Post.


class BackgroundChecks:
    def __init__(self, checker: Any) -> None:
        """checker is the Checker, after its own checks."""
        self._checker = checker
        self._events: dict[str, list[Event]] = checker.events

    def run_checks(self) -> None:
        for event in self._events["sync"]:
            if event["status"] == 200:
                self._check_sync_timing(event)
                self._check_sync_unsaved_count(event)
                if event["reply"]["caughtUp"]:
                    self._check_sync_claim(event)
        self._check_notifications()
        for event in self._events["notifier_end"]:
            self._check_notified_posts(event)
        self._check_traffic()

    def _check_sync_timing(self, event: Event) -> None:
        """A sync ends by its timeout, and earlier only if it is complete."""
        excess_s = event["time"] - event["start"] - event["timeout_ms"] / 1000
        is_complete = event["reply"]["caughtUp"] and not event["reply"]["unsavedCount"]
        if excess_s > MARGIN_S or excess_s < -CLOCK_TOLERANCE_S and not is_complete:
            self._checker.report("sync_timing", f"{event['disk']} at {event['time']}: {event['reply']} after {excess_s:+.2f} s beyond timeout_ms={event['timeout_ms']}")

    def _check_sync_unsaved_count(self, event: Event) -> None:
        """Each post that was stored before the sync, and is still unsaved after it, is counted. An unreadable log withdraws caughtUp instead."""
        checker, disk = self._checker, event["disk"]
        unsaved_posts = [post for post, start, end in checker.unsaved_intervals[disk] if start < event["start"] and event["time"] < end]
        is_uncounted = not event["reply"]["caughtUp"] and checker.has_condition(event["node"], "disk_error", event["start"], event["time"])
        if event["reply"]["unsavedCount"] < len(unsaved_posts) and not is_uncounted:
            checker.report("sync_unsaved_count", f"{disk} at {event['time']}: {event['reply']}, expected at least {len(unsaved_posts)}, such as {unsaved_posts[0].key}")

    def _check_sync_claim(self, event: Event) -> None:
        """After caughtUp, the device has each saved post that all other followers without a limit had before the sync, if one was in reach."""
        checker, node, disk = self._checker, event["node"], event["disk"]
        status = next((status for status in checker.statuses[node] if status["start"] > event["time"]), None)
        if status is None or status["disk"] != disk or disk in checker.damaged:
            return
        for channel, progress in status["reply"]["channels"].items():
            count, log = progress["messageCount"], checker.get_log(disk, channel, status["time"])
            positions = checker.get_log_offsets(log)[0]
            missing = [
                post for post in self._list_common_posts(event, channel)
                if not checker.was_excluded(node, post, event["start"], status["time"]) and not checker.is_expired(post, status["time"]) and count is not None
                and (positions[post] > count if post in positions else not checker.budgets.may_be_cache(node, channel) and checker.is_log_known(disk, channel, count))
            ]
            if missing:
                checker.report("sync_false_caught_up", f"{disk}/{channel} at {event['time']} has {count} messages, and lacks {len(missing)}, such as {missing[0].key} (saved {missing[0].saved_time})")

    def _list_common_posts(self, event: Event, channel: str) -> list[Post]:
        checker, start, end = self._checker, event["start"], event["time"]
        others = [other for other in checker.setup["followers"][channel] if other != event["node"] and not checker.budgets.may_be_cache(other, channel, end)]
        disks = [checker.get_disk(other, end) for other in others]
        window = checker.get_mask(start - MARGIN_S, end + MARGIN_S)
        is_partitioned = any(first < end and start - MARGIN_S < last for first, last, _ in checker.partitions)
        has_source = any(
            checker.reach[other, other] & window == window and disk not in checker.damaged and not checker.has_condition(other, "disk_error", start - MARGIN_S, end)
            for other, disk in zip(others, disks)
        )
        if is_partitioned or not has_source:
            return []
        return [post for post in checker.arrivals[disks[0], channel] if post.saved_time < start and all(checker.arrivals[disk, channel].get(post, math.inf) < start for disk in disks)]

    def _check_notifications(self) -> None:
        """A notification has only ids of its channel's posts. A gap needs a removal, or a lost or damaged store."""
        checker = self._checker
        for event in self._events["notification"]:
            node, channel, body, time = event["node"], event["channel"], event["body"], event["time"]
            location = f"{node}/{channel} at {time}"
            unknown_ids = [post_id for post_id in body["ids"] if (channel, post_id) not in checker.posts_by_id and (channel, post_id) not in checker.delivered_posts]
            if body.keys() != {"ids", "gap"} or unknown_ids:
                checker.report("notification_content", f"{location} has the fields {sorted(body)} and the unknown ids {unknown_ids[:3]}")
            is_pruned = channel in checker.setup["retained_channels"] and any(expiry < time for expiry in checker.expiry_times)
            is_store_changed = any(fault["node"] == node and fault["time"] < time for fault in self._events["disk"] + self._events["damage"])
            if body["gap"] and not (is_pruned or is_store_changed or checker.budgets.may_be_cache(node, channel, time)):
                checker.report("notification_false_gap", location)

    def _check_notified_posts(self, end: Event) -> None:
        """The webhook has accepted the id of each message that the device has delivered, or a gap after that message's post."""
        checker, node, channel = self._checker, end["node"], end["channel"]
        bodies = [
            (event["time"], event["body"]) for event in self._events["notification"]
            if (event["node"], event["channel"], event["status"]) == (node, channel, 204) and event["time"] < end["time"]
        ]
        notified_posts = {checker.delivered_posts.get((channel, post_id)) for _, body in bodies for post_id in body["ids"]}
        last_gap_time = max((time for time, body in bodies if body["gap"]), default=0)
        posts = [post for post, time in checker.arrivals[end["disk"], channel].items() if time < end["time"] - MARGIN_S and post not in notified_posts]
        missing = [post for post in posts if post.start > last_gap_time]
        checker.excuses["unnotified_before_gap"] += len(posts) - len(missing)
        if missing:
            checker.report("notification_missing", f"{end['disk']}/{channel} at {end['time']} lacks {len(missing)} ids after its last gap at {last_gap_time}, such as {missing[0].key} (posted {missing[0].start})")

    def _check_traffic(self) -> None:
        """The totals of one process never fall, and include their metered shares."""
        checker = self._checker
        for node, all_statuses in checker.statuses.items():
            statuses = [event for event in all_statuses if event["reply"].get("traffic")]
            for earlier, event in zip(statuses, statuses[1:]):
                old_totals, totals = earlier["reply"]["traffic"], event["reply"]["traffic"]
                is_later = earlier["time"] < event["start"] and checker.is_running(node, earlier["start"], event["time"])
                has_fallen = is_later and any(totals[name] < old_totals[name] for name in totals)
                if has_fallen or totals["meteredSentBytes"] > totals["sentBytes"] or totals["meteredReceivedBytes"] > totals["receivedBytes"]:
                    checker.report("traffic_totals", f"{event['disk']} at {event['time']}: {totals}, after {old_totals}")

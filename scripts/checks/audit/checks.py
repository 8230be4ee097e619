"""Checks a record against all promises."""

from __future__ import annotations

from collections import defaultdict

from .caught_up_checks import CaughtUpChecker
from .delivery_checks import DeliveryTimes, check_deliveries, check_holder_disks, count_survivor_posts
from .device_stream_checks import check_device_streams
from .findings import Findings
from .link_checks import check_brokers, check_half_done_links, check_isolation
from .posts import Posts
from .record import Event, select_events
from .recovery_checks import check_own_loss_status, check_progress, check_sequence_reuse
from .stream_checks import StreamChecker
from .timeline import Timeline


def check_processes(events: list[Event], timeline: Timeline, findings: Findings) -> None:
    for event in select_events(events, "exit"):
        findings.add_violation("unexpected_exit", str(event))
    for event in select_events(events, "client_error"):
        findings.add_violation("client_error", event["traceback"])
    for event in select_events(events, "command"):
        if event["status"] not in (200, 204):
            findings.add_violation("unexpected_response", str(event))
    for event in select_events(events, "load"):
        findings.update_maximum("load_average", event["load_average"])
        findings.update_maximum("script_scheduling_delay_s", event["delay_s"])
    for checkpoint in select_events(events, "checkpoint"):
        ticks = timeline.get_ticks(checkpoint["time"] - 4, checkpoint["time"])
        for channel, nodes in timeline.followers.items():
            for node in nodes:
                statuses = [tick.statuses[node] for tick in ticks if node in tick.statuses]
                is_caught_up = any(status["channels"].get(channel, {}).get("caughtUp") for status in statuses)
                if not is_caught_up and ticks[-1].states[node]["unfollowed_channel"] != channel:
                    findings.add_violation("not_caught_up", f"node {node} in {channel} at {checkpoint['time']} s")


def check_streams(events: list[Event], timeline: Timeline, posts: Posts, findings: Findings) -> DeliveryTimes:
    events_by_stream: dict[tuple[int, str], list[Event]] = defaultdict(list)
    for event in events:
        if "channel" in event:
            events_by_stream[event["node"], event["channel"]].append(event)
    delivery_times: DeliveryTimes = {}
    for (node, channel), stream_events in events_by_stream.items():
        checker = StreamChecker(node, channel, timeline, posts, findings)
        checker.check_events(stream_events)
        delivery_times[node, channel] = checker.delivery_times
    return delivery_times


def check_record(events: list[Event]) -> Findings:
    findings = Findings()
    if not select_events(events, "end"):
        findings.add_violation("incomplete_run", "the record has no end event")
        return findings
    timeline = Timeline(events)
    posts = Posts(events, timeline, findings)
    check_processes(events, timeline, findings)
    delivery_times = check_streams(events, timeline, posts, findings)
    check_deliveries(timeline, posts, delivery_times, findings)
    check_device_streams(events, timeline, posts, delivery_times, findings)
    CaughtUpChecker(timeline, posts, delivery_times, findings).check_events(events)
    check_holder_disks(events, posts, findings)
    count_survivor_posts(events, timeline, posts, findings)
    check_progress(events, timeline, findings)
    check_sequence_reuse(events, timeline, posts, findings)
    check_own_loss_status(events, findings)
    check_isolation(timeline, findings)
    check_half_done_links(timeline, findings)
    check_brokers(events, timeline, findings)
    return findings

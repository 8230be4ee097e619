"""What a node reports while it catches up, and how an author recovers from a damaged log."""

from __future__ import annotations

from collections import defaultdict

from .directed_faults import OWN_LOG_CHANNEL
from .findings import Findings
from .posts import Disk, Post, Posts
from .record import Event, select_events
from .timeline import Timeline

# A channel may be caught up while this many messages are missing (docs/messaging.md).
MAX_CAUGHT_UP_MISSING_COUNT = 128
# Saves of the last 2 s before a crash may be lost unnoticed (docs/promises.md).
UNNOTICED_LOSS_S = 2


def check_progress(events: list[Event], timeline: Timeline, findings: Findings) -> None:
    """A disk's messageCount never falls, and a process does not report caughtUp before the end of a known backlog."""
    message_counts: dict[tuple[Disk, str], int] = defaultdict(int)
    backlog_ends: dict[int, dict[str, int]] = defaultdict(dict)
    last_complete_times: dict[tuple[int, str], float] = defaultdict(float)
    for event in events:
        if event["kind"] == "state":
            backlog_ends[event["node"]].pop(event["unfollowed_channel"], None)
            if not event["running"]:
                backlog_ends[event["node"]].clear()
        if event["kind"] != "status":
            continue
        node = event["node"]
        for channel, status in event["body"]["channels"].items():
            states = timeline.get_states(node, event["start_time"], event["time"])
            if any(not state["running"] or state["unfollowed_channel"] == channel for state in states):
                continue
            description = f"node {node}, {channel}, {event['time']} s: messageCount {status['messageCount']}"
            key = (node, event["generation"]), channel
            if status["messageCount"] < message_counts[key]:
                findings.add_violation("progress_lost", f"{description} after {message_counts[key]}")
            message_counts[key] = status["messageCount"]
            backlog_end = backlog_ends[node].get(channel, 0)
            if status["caughtUp"] and status["missingCount"] > MAX_CAUGHT_UP_MISSING_COUNT:
                findings.add_violation("caught_up_with_backlog", f"{description}, {status['missingCount']} missing")
            if backlog_end - status["messageCount"] > MAX_CAUGHT_UP_MISSING_COUNT:
                if status["caughtUp"]:
                    findings.add_violation("premature_caught_up", f"{description} of {backlog_end} known messages")
                elif not status["missingCount"]:
                    findings.counts["statuses_behind_without_source"] += 1
            if status["caughtUp"] and not status["missingCount"]:
                last_complete_times[node, channel] = event["start_time"]
            known_count = status["messageCount"] + status["missingCount"]
            damage_time = timeline.find_segment_damage_time(node, channel, event["time"])
            if damage_time is not None and last_complete_times[node, channel] < damage_time:
                # Until the repair, messageCount and missingCount both include the damaged messages.
                findings.counts["statuses_exempt_log_under_repair"] += 1
                known_count = max(status["messageCount"], status["missingCount"])
            backlog_ends[node][channel] = max(backlog_end, known_count)


def is_save_recorded(post: Post, generation: int, timeline: Timeline) -> bool:
    """Returns whether the author's disk of that generation had the time and space to record the save."""
    states = timeline.get_states(post.node, post.saved_time, post.saved_time + UNNOTICED_LOSS_S)
    return post.attempt_generations == {generation} and all(
        state["running"] and not state["paused"] and not state["disk_full"] and state["generation"] == generation
        for state in states
    )


def check_sequence_reuse(events: list[Event], timeline: Timeline, posts: Posts, findings: Findings) -> None:
    """After damage that spares its state file, an author reuses no sequence number of a saved message."""
    sequences = {(event["channel"], event["id"]): event["sequence"] for event in select_events(events, "delivery")}
    damaged_files: dict[Disk, set[str]] = defaultdict(set)
    for event in select_events(events, "damage"):
        if not event["keeps_generation"]:
            damaged_files[event["node"], event["generation"]].add(event["file"])
    for (node, generation), files in damaged_files.items():
        if "state" in files:
            continue
        own_posts = [
            (post, sequences[key]) for key, post in posts.by_id.items() if post.node == node and key in sequences
        ]
        saved_posts = {
            (post.channel, sequence): post
            for post, sequence in own_posts
            if post.saved_time < timeline.end_time and is_save_recorded(post, generation, timeline)
        }
        for post, sequence in own_posts:
            if post.attempt_generations == {generation + 1}:
                findings.counts["posts_after_damage"] += 1
                if saved_post := saved_posts.get((post.channel, sequence)):
                    findings.add_violation("sequence_reuse", f"{post} reuses sequence {sequence} of {saved_post}")


def check_own_loss_status(events: list[Event], findings: Findings) -> None:
    """Until the partition of damage_own_log ends, the author lacks saved messages of its own, and must report that."""
    fault = next(event for event in select_events(events, "fault") if event["fault"] == "damage_own_log")
    end_time = next(event["time"] for event in select_events(events, "partition") if not event["side"])
    samples = [
        sample
        for sample in select_events(events, "status")
        if sample["node"] == fault["node"] and sample["generation"] == 1 and sample["time"] < end_time
    ]
    if not any(sample["own_feed_losses"] for sample in samples):
        findings.add_violation("unreported_loss", f"own_feed_losses of node {fault['node']} stayed 0")
    for sample in samples:
        if sample["own_feed_losses"] and sample["body"]["channels"][OWN_LOG_CHANNEL]["caughtUp"]:
            findings.add_violation("caught_up_without_own_messages", f"node {fault['node']} at {sample['time']} s")

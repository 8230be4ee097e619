"""Promises 1 and 2: saved messages reach each follower in time, while any copy is within reach."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator

from .findings import Findings
from .posts import Disk, Post, Posts
from .record import Event, select_events
from .timeline import TICK_S, Tick, Timeline, is_online

CATCH_UP_LIMIT_S = 60
# A node with no route to the online copies has not stayed connected. Promise 4 then allows this long for a link.
MIN_REACH_AFTER_CUT_S = 30
# For a node that has stayed connected: the time for a handshake and a request, once a returning holder has a link.
MIN_LINKED_REACH_S = 2

# By node and channel, then disk generation, then message id.
DeliveryTimes = dict[tuple[int, str], dict[int, dict[str, float]]]


def list_sessions(timeline: Timeline, node: int, channel: str) -> Iterator[list[Tick]]:
    """Yields each maximal period in which the node is online, follows channel and can write."""

    def get_session_generation(tick: Tick) -> int | None:
        states = timeline.get_states(node, tick.time, tick.time + TICK_S)
        is_active = all(
            is_online(state) and not state["disk_full"] and state["unfollowed_channel"] != channel for state in states
        )
        return states[0]["generation"] if states and is_active else None

    for generation, ticks in itertools.groupby(timeline.ticks, get_session_generation):
        if generation is not None:
            yield list(ticks)


def list_copies(post: Post, timeline: Timeline, delivery_times: DeliveryTimes) -> dict[Disk, float]:
    """Returns the disks that are known to have the post, each with the time from which that is known."""
    copies = {(post.node, generation): post.saved_time for generation in post.stored_generations}
    copies |= post.holder_times
    for node in timeline.followers[post.channel]:
        for generation, times in delivery_times[node, post.channel].items():
            if post.id in times:
                copies[node, generation] = min(times[post.id], copies.get((node, generation), math.inf))
    return copies


def list_online_holders(tick: Tick, copies: dict[Disk, float]) -> list[int]:
    return [
        holder
        for (holder, generation), copy_time in copies.items()
        if copy_time <= tick.time and is_online(tick.states[holder]) and tick.states[holder]["generation"] == generation
    ]


def find_deadline(post: Post, node: int, session: list[Tick], copies: dict[Disk, float]) -> float | None:
    """Returns the time in the session by which the node must have the post, or None if it is exempt."""
    is_catch_up = post.saved_time <= session[0].time
    earliest_time = max(session[0].time, post.saved_time) + CATCH_UP_LIMIT_S
    reach_s = consecutive_reach_s = linked_reach_s = 0.0
    has_stayed_connected = True
    has_had_consecutive_reach = False
    for tick in session:
        online_holders = list_online_holders(tick, copies) if tick.time >= post.saved_time else []
        reachable_holders = {holder for holder in online_holders if tick.has_route(node, holder)}
        consecutive_reach_s = consecutive_reach_s + TICK_S if reachable_holders else 0
        has_had_consecutive_reach |= consecutive_reach_s > MIN_REACH_AFTER_CUT_S
        if reachable_holders:
            reach_s += TICK_S
            linked_reach_s += TICK_S * any(holder in reachable_holders for holder, _ in tick.working_links)
        elif online_holders:
            has_stayed_connected = False
        had_time = reach_s >= MIN_REACH_AFTER_CUT_S or (has_stayed_connected and linked_reach_s >= MIN_LINKED_REACH_S)
        is_catch_up_due = is_catch_up and tick.time - session[0].time == CATCH_UP_LIMIT_S and had_time
        if is_catch_up_due or reach_s > CATCH_UP_LIMIT_S or (has_had_consecutive_reach and tick.time >= earliest_time):
            return tick.time
    return None


def classify_exemption(copies: dict[Disk, float], last_tick: Tick, delivery_time: float) -> str:
    disks = {(node, state["generation"]) for node, state in last_tick.states.items()}
    if delivery_time <= last_tick.time:
        return "deliveries_exempt_deadline_moved_by_outage"
    if disks.intersection(copies):
        return "deliveries_exempt_no_copy_within_reach"
    return "deliveries_exempt_every_copy_erased"


def check_session(
    node: int, session: list[Tick], post: Post, timeline: Timeline, delivery_times: DeliveryTimes, findings: Findings
) -> None:
    start_time, end_time = session[0].time, session[-1].time
    due_from = max(start_time, post.saved_time)
    if due_from + CATCH_UP_LIMIT_S > end_time:
        return
    generation = session[-1].states[node]["generation"]
    delivery_time = delivery_times[node, post.channel][generation].get(post.id or "", math.inf)
    if delivery_time <= due_from + CATCH_UP_LIMIT_S:
        findings.counts["deliveries_in_time"] += 1
        findings.update_maximum("delivery_delay_with_outages_s", delivery_time - due_from)
        return
    copies = list_copies(post, timeline, delivery_times)
    deadline = find_deadline(post, node, session, copies)
    if deadline is None or delivery_time <= deadline:
        findings.counts[classify_exemption(copies, session[-1], delivery_time)] += 1
        return
    findings.add_violation(
        "lost" if delivery_time == math.inf else "late",
        f"node {node}, online from {start_time} s, lacks {post} at {deadline} s; saved at {post.saved_time} s, "
        f"delivered at {delivery_time} s, listed holders {sorted(post.holder_times)}",
    )


def check_deliveries(timeline: Timeline, posts: Posts, delivery_times: DeliveryTimes, findings: Findings) -> None:
    for node, channel in delivery_times:
        for session in list_sessions(timeline, node, channel):
            for post in posts.saved_by_channel[channel]:
                check_session(node, session, post, timeline, delivery_times, findings)


def check_holder_disks(events: list[Event], posts: Posts, findings: Findings) -> None:
    """A follower that starts offline must show each message for which it was listed as a holder."""
    for snapshot in select_events(events, "snapshot"):
        if snapshot["purpose"] == "offline" and snapshot["complete"]:
            ids = set(snapshot["ids"])
            for post in posts.saved_by_channel[snapshot["channel"]]:
                if post.holder_times.get((snapshot["node"], snapshot["generation"]), math.inf) < snapshot["start_time"]:
                    findings.counts["holder_copies_read_offline"] += 1
                    if post.id not in ids:
                        findings.add_violation("holder_without_copy", f"node {snapshot['node']} lacks {post}")


def count_survivor_posts(events: list[Event], timeline: Timeline, posts: Posts, findings: Findings) -> None:
    """Counts the posts whose only copy was the survivor's, without which that part would test nothing."""
    survivor = select_events(events, "survivor")[0]
    disk = survivor["node"], timeline.ticks[-1].states[survivor["node"]]["generation"]
    for channel, saved_posts in posts.saved_by_channel.items():
        post_count = sum(post.holder_times.get(disk, math.inf) < survivor["time"] for post in saved_posts)
        findings.counts[f"posts_listing_the_survivor_in_{channel}"] = post_count
    if not findings.counts[f"posts_listing_the_survivor_in_{survivor['held_channel']}"]:
        findings.add_violation("incomplete_run", f"no post in {survivor['held_channel']} lists the survivor")

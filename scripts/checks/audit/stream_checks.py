"""Promise 3, from what each reader received."""

from __future__ import annotations

import math
from collections import defaultdict

from .findings import Findings
from .posts import Post, Posts
from .record import Event
from .timeline import Timeline

# A read without follow gets 503 if its first message is damaged, and is aborted at a later one.
DAMAGE_ERRORS = ("503 damaged", "IncompleteRead")


class StreamChecker:
    """Replays the events of one reader: one node and one channel."""

    def __init__(self, node: int, channel: str, timeline: Timeline, posts: Posts, findings: Findings) -> None:
        # For each disk generation, the time from which the reader had each message.
        self.delivery_times: dict[int, dict[str, float]] = defaultdict(dict)
        self._node = node
        self._channel = channel
        self._timeline = timeline
        self._posts = posts
        self._findings = findings
        # The reader's messages since it last started from offset 0, and the generation that they are valid in.
        self._ids: list[str] = []
        self._id_set: set[str] = set()
        self._sequences: dict[str, list[int]] = defaultdict(list)
        self._generation = 0
        # For each generation, what the node has claimed: the id at an offset, and the set of the first ids.
        self._offset_claims: dict[int, dict[int, tuple[str, float]]] = defaultdict(dict)
        self._prefix_claims: dict[int, tuple[set[str], float]] = {}

    def check_events(self, events: list[Event]) -> None:
        for event in events:
            if event["kind"] == "delivery":
                self._check_delivery(event)
            elif event["kind"] in ("resume", "resume_by_id"):
                self._check_resume(event)
        for event in events:
            if event["kind"] == "snapshot":
                self._check_snapshot(event)

    def _report(self, kind: str, event: Event, description: str) -> None:
        self._findings.add_violation(kind, f"node {self._node}, {self._channel}, {event['time']} s: {description}")

    def _check_resume(self, event: Event) -> None:
        generation = event["generation"]
        self._findings.counts[f"{event['kind']}_status_{event['status']}"] += 1
        if event["status"] == 410:
            if generation == self._generation:
                self._report("unstable_offset", event, f"410 for offset {len(self._ids)} of an intact disk")
            if event["kind"] == "resume":
                self._ids, self._id_set, self._sequences = [], set(), defaultdict(list)
        elif event["status"] != 200:
            states = self._timeline.get_states(self._node, event["time"] - 1, event["time"])
            if event["status"] != 409 or all(state["unfollowed_channel"] != self._channel for state in states):
                self._report("unexpected_response", event, f"status {event['status']} for a read")
        elif event["kind"] == "resume_by_id":
            self._claim_offset(event, len(self._ids), self._ids[-1])
        elif generation != self._generation:
            self._generation = generation
            self._prefix_claims[generation] = set(self._ids), event["time"]
            self.delivery_times[generation] = dict.fromkeys(self._ids, float(event["time"]))

    def _claim_offset(self, event: Event, offset: int, message_id: str) -> None:
        claimed_id, _ = self._offset_claims[event["generation"]].setdefault(offset, (message_id, event["time"]))
        if claimed_id != message_id:
            self._report("unstable_offset", event, f"offset {offset} is {message_id}, and was {claimed_id}")

    def _check_delivery(self, event: Event) -> None:
        self._findings.counts["deliveries"] += 1
        message_id = event["id"]
        if event["offset"] != len(self._ids) + 1:
            self._report("gap", event, f"offset {event['offset']} follows offset {len(self._ids)}")
        if message_id in self._id_set:
            self._report("duplicate", event, f"{message_id} again at offset {event['offset']}")
        post = self._posts.by_id.get((self._channel, message_id))
        if post is None:
            self._check_unacknowledged_message(event)
        elif (event["author"], event["payload_hash"]) != (self._timeline.members[post.node]["id"], post.payload_hash):
            self._report("corrupt", event, f"{post} has another author or payload")
        else:
            self._check_author_order(event, post)
        self._claim_offset(event, event["offset"], message_id)
        self._ids.append(message_id)
        self._id_set.add(message_id)
        self._sequences[event["author"]].append(event["sequence"])
        self.delivery_times[event["generation"]].setdefault(message_id, event["time"])

    def _check_unacknowledged_message(self, event: Event) -> None:
        """Clients retry until they get the id, so only a post in flight at the end lacks one."""
        if event["time"] < self._timeline.end_time - 10:
            self._report("corrupt", event, f"no client got the id {event['id']}")

    def _check_author_order(self, event: Event, post: Post) -> None:
        sequence = event["sequence"]
        sequences = self._sequences[event["author"]]
        if sequence != (sequences[-1] if sequences else 0) + 1:
            has_lost_disk = self._timeline.get_states(post.node, event["time"], event["time"])[0]["generation"] > 0
            self._findings.counts["branch_changes"] += 1
            if sequence > 1 and sequence - 1 not in sequences:
                self._report("gap", event, f"{post} has sequence {sequence}, but {sequence - 1} was not delivered")
            elif not has_lost_disk:
                self._report("order", event, f"{post} has sequence {sequence} after {sequences[-1]}")
        previous_post = self._posts.by_key.get((post.node, post.channel, post.index - 1))
        if previous_post is None or previous_post.id in self._id_set:
            return
        if len(post.attempt_generations) != 1 or not post.attempt_generations <= previous_post.stored_generations:
            return
        disk = post.node, min(post.attempt_generations)
        is_destroyed = previous_post.saved_time == math.inf and not previous_post.is_received
        if is_destroyed and disk in self._timeline.overwritten_outboxes:
            self._findings.counts["gaps_exempt_unsaved_post_in_damaged_outbox"] += 1
        else:
            self._report("order", event, f"{post} arrived without the post that its disk had stored before it")

    def _is_log_unrepairable(self, time: float) -> bool:
        """Returns whether a segment is damaged, and the node has since had no link over which to repair it."""
        damage_time = self._timeline.find_segment_damage_time(self._node, self._channel, time)
        return damage_time is not None and not self._timeline.has_reported_link(self._node, damage_time, time)

    def _check_snapshot(self, event: Event) -> None:
        if event["complete"]:
            self._findings.counts["snapshots"] += 1
        elif event["purpose"] == "resume":
            return
        elif (
            event["purpose"] == "offline"
            and event.get("error") in DAMAGE_ERRORS
            and self._is_log_unrepairable(event["start_time"])
        ):
            self._findings.counts["reads_exempt_damaged_log_without_link"] += 1
        else:
            self._report("unreadable_stream", event, f"the {event['purpose']} read failed: {event.get('error')}")
        ids = event["ids"]
        if len(set(ids)) != len(ids):
            self._report("duplicate", event, "a read from offset 0 repeats an id")
        for message_id, payload_hash in zip(ids, event["payload_hashes"]):
            post = self._posts.by_id.get((self._channel, message_id))
            if post and post.payload_hash != payload_hash:
                self._report("corrupt", event, f"{post} has another payload in a read from offset 0")
        for offset, (message_id, claim_time) in self._offset_claims[event["generation"]].items():
            is_missing = event["complete"] and offset > len(ids) and claim_time < event["start_time"]
            if is_missing or (offset <= len(ids) and ids[offset - 1] != message_id):
                self._report("unstable_offset", event, f"offset {offset} of {len(ids)} is no longer {message_id}")
                break
        prefix_ids, claim_time = self._prefix_claims.get(event["generation"], (set(), 0))
        has_prefix = event["complete"] or len(ids) >= len(prefix_ids)
        if has_prefix and claim_time < event["start_time"] and set(ids[: len(prefix_ids)]) != prefix_ids:
            self._report("missing_410", event, f"a cursor at offset {len(prefix_ids)} was accepted for other messages")

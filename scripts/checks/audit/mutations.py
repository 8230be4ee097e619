"""Shows that the checks can fail: each mutation of a record must add a violation of its kind."""

from __future__ import annotations

import multiprocessing
import os
from collections.abc import Callable
from typing import Any

from .checks import check_record
from .directed_faults import BACKLOG_CHANNEL, OWN_LOG_CHANNEL, WARM_UP_S
from .link_checks import PENDING_HANDSHAKE_LIMIT_S
from .record import Event, select_events
from .timeline import MAX_STATUS_AGE_S

# A follower in the crew of two, and a channel in which it has many peers.
NODE = 7
CHANNEL = "all"
# Each worker holds a copy of the record.
MAX_WORKER_COUNT = 4


def select_matches(events: list[Event], kind: str, start_time: float = 0, **fields: Any) -> list[Event]:
    return [e for e in select_events(events, kind) if e["time"] >= start_time and fields.items() <= e.items()]


def get_survivor_time(events: list[Event]) -> float:
    return float(select_events(events, "survivor")[0]["time"])


def select_deliveries(events: list[Event]) -> list[Event]:
    """Returns the first deliveries to NODE of one author's messages."""
    deliveries = select_matches(events, "delivery", node=NODE, channel=CHANNEL)
    return [delivery for delivery in deliveries if delivery["author"] == deliveries[0]["author"]]


def select_final_statuses(events: list[Event], duration_s: float) -> list[Event]:
    start_time = select_events(events, "end")[0]["time"] - duration_s
    return [sample["body"] for sample in select_matches(events, "status", start_time, node=NODE)]


def drop_survivor_messages(events: list[Event]) -> None:
    survivor_time = get_survivor_time(events)
    old_ids = {event["id"] for event in select_events(events, "delivery") if event["time"] < survivor_time}
    for event in select_matches(events, "delivery", survivor_time):
        if event["id"] in old_ids:
            event["kind"] = "dropped"


def delay_catch_up(events: list[Event]) -> None:
    start_time = get_survivor_time(events)
    start_time = select_matches(events, "state", start_time, running=True)[0]["time"]
    for event in select_matches(
        events, "delivery", start_time, channel=select_events(events, "survivor")[0]["held_channel"]
    ):
        event["time"] = max(event["time"], start_time + 61)


def swap_posts(events: list[Event]) -> None:
    first, second = select_deliveries(events)[:2]
    for name in ("id", "payload_hash"):
        first[name], second[name] = second[name], first[name]


def skip_unsaved_post_of_damaged_outbox(events: list[Event]) -> None:
    """Other readers still get the post, so the exemption for a destroyed post must not apply."""
    message_id = select_deliveries(events)[0]["id"]
    for delivery in select_matches(events, "delivery", node=NODE, channel=CHANNEL, id=message_id):
        delivery["kind"] = "dropped"
    for poll in select_matches(events, "poll", channel=CHANNEL, id=message_id):
        poll["status"] = None
    for request in select_matches(events, "post", channel=CHANNEL):
        if request["status"] in (200, 202) and request["body"]["id"] == message_id:
            request["status"] = 202
            request["body"]["state"] = "stored"
            damage = {"kind": "damage", "file": "outbox", "damage": "overwrite", "keeps_generation": True}
            events.append(request | damage)


def skip_sequence(events: list[Event]) -> None:
    select_deliveries(events)[1]["sequence"] += 1


def repeat_message(events: list[Event]) -> None:
    first, second = select_deliveries(events)[:2]
    second["id"] = first["id"]


def change_payload(events: list[Event]) -> None:
    select_deliveries(events)[0]["payload_hash"] = "0"


def reverse_snapshot(events: list[Event]) -> None:
    select_matches(events, "snapshot", purpose="checkpoint")[0]["ids"].reverse()


def change_snapshot_payload(events: list[Event]) -> None:
    select_matches(events, "snapshot", purpose="checkpoint")[0]["payload_hashes"][0] = "0"


def swap_batch_lines(events: list[Event]) -> None:
    requests = [e for e in select_matches(events, "post", status=200, channel=CHANNEL) if e["batch_size"] > 1]
    first, second = requests[:2]
    first["post_index"], second["post_index"] = second["post_index"], first["post_index"]


def reset_message_count(events: list[Event]) -> None:
    select_final_statuses(events, 10)[-1]["channels"][CHANNEL]["messageCount"] = 0


def report_caught_up_with_backlog(events: list[Event]) -> None:
    select_final_statuses(events, 10)[-1]["channels"][CHANNEL] |= {"caughtUp": True, "missingCount": 129}


def report_caught_up_without_sources(events: list[Event]) -> None:
    fault = select_matches(events, "fault", fault="remove_backlog_sources")[0]
    start_time = select_matches(events, "partition", fault["time"])[0]["time"]
    for sample in select_matches(events, "status", start_time + 10, node=fault["node"])[:4]:
        sample["body"]["channels"][BACKLOG_CHANNEL] |= {"caughtUp": True, "missingCount": 0}


def reuse_sequence_after_damage(events: list[Event]) -> None:
    fault = select_matches(events, "fault", fault="damage_own_log")[0]
    requests = select_matches(events, "post", node=fault["node"], channel=OWN_LOG_CHANNEL, generation=1, status=202)
    message_ids = {request["body"]["id"] for request in requests}
    for delivery in select_matches(events, "delivery", channel=OWN_LOG_CHANNEL):
        if delivery["id"] in message_ids:
            delivery["sequence"] = 1


def report_caught_up_after_own_loss(events: list[Event]) -> None:
    fault = select_matches(events, "fault", fault="damage_own_log")[0]
    for sample in select_matches(events, "status", node=fault["node"], generation=1):
        sample["body"]["channels"].get(OWN_LOG_CHANNEL, {})["caughtUp"] = True


def clear_loss_counter(events: list[Event]) -> None:
    for sample in select_events(events, "status"):
        sample["own_feed_losses"] = 0


def accept_stale_cursor(events: list[Event]) -> None:
    select_matches(events, "resume", get_survivor_time(events), node=NODE, channel=CHANNEL, status=410)[0]["status"] = (
        200
    )


def clear_offline_snapshots(events: list[Event]) -> None:
    for snapshot in select_matches(events, "snapshot", purpose="offline"):
        snapshot["ids"] = []


def fail_offline_snapshots(events: list[Event]) -> None:
    for snapshot in select_matches(events, "snapshot", purpose="offline"):
        snapshot |= {"complete": False, "error": "503 damaged"}


def add_read_of_damaged_log(events: list[Event], **fields: Any) -> None:
    """Adds a failed offline read at a time at which the exemption for a damaged log applies."""
    fault = select_matches(events, "fault", fault="damage_own_log")[0]
    start_time = select_events(events, "partition")[0]["time"]
    snapshot = {"kind": "snapshot", "time": start_time, "start_time": start_time, "purpose": "offline", "generation": 1}
    snapshot |= {"node": fault["node"], "channel": OWN_LOG_CHANNEL, "complete": False, "ids": [], "payload_hashes": []}
    events.append(snapshot | fields)


def refuse_damaged_log_with_other_code(events: list[Event]) -> None:
    add_read_of_damaged_log(events, error="503 closed")


def change_payload_before_abort(events: list[Event]) -> None:
    message_id = select_matches(events, "delivery", channel=OWN_LOG_CHANNEL)[0]["id"]
    add_read_of_damaged_log(events, error="IncompleteRead", ids=[message_id], payload_hashes=["0"])


def refuse_damaged_log_after_link(events: list[Event]) -> None:
    start_time = select_matches(events, "partition", side=[])[0]["time"]
    add_read_of_damaged_log(events, error="503 damaged", time=start_time, start_time=start_time)


def repeat_holder(events: list[Event]) -> None:
    body = select_matches(events, "post", status=200)[0]["body"]
    body["holders"] = body["holders"][:2] * 2


def change_retry_id(events: list[Event]) -> None:
    request = select_matches(events, "post", status=200)[0]
    events.insert(events.index(request) + 1, request | {"body": request["body"] | {"id": "0"}})


def drop_saved_states(events: list[Event]) -> None:
    for event in select_matches(events, "poll", node=NODE):
        event["status"] = None


def cut_off_from_crew(events: list[Event]) -> None:
    for status in select_final_statuses(events, 32):
        for link in status["links"]:
            link["channels"] = [channel for channel in link["channels"] if channel != "crew"]


def add_one_sided_link(events: list[Event]) -> None:
    member_id = select_matches(events, "member", index=NODE)[0]["id"]
    peer_id = select_matches(events, "member", index=0)[0]["id"]
    for sample in select_matches(events, "status", node=0):
        sample["body"]["links"] = [link for link in sample["body"]["links"] if link["peer"] != member_id]
    for status in select_final_statuses(events, 32):
        status["links"].append({"peer": peer_id, "broker": "self", "channels": []})


def keep_handshake_pending(events: list[Event]) -> None:
    """The first altered sample may be MAX_STATUS_AGE_S late."""
    statuses = select_final_statuses(events, PENDING_HANDSHAKE_LIMIT_S + MAX_STATUS_AGE_S + 1)
    for status in statuses:
        status |= {"pendingHandshakeCount": 1, "links": statuses[-1]["links"]}


def name_peer_as_broker(events: list[Event]) -> None:
    link = select_final_statuses(events, 10)[0]["links"][0]
    link["broker"] = link["peer"]


def delay_channel_in_device_stream(events: list[Event]) -> None:
    """Each channel keeps its own order."""
    for delivery in select_matches(events, "device_delivery", node=NODE, channel=CHANNEL):
        delivery["time"] = max(delivery["time"], events[0]["time"] + WARM_UP_S)
    events.sort(key=lambda event: event["time"])


def repeat_device_message(events: list[Event]) -> None:
    delivery = select_matches(events, "device_delivery", node=NODE)[0]
    events.insert(events.index(delivery), delivery)


def stall_device_stream(events: list[Event]) -> None:
    for delivery in select_matches(events, "device_delivery", node=NODE):
        delivery["kind"] = "dropped"


def refuse_device_cursor(events: list[Event]) -> None:
    delivery = select_matches(events, "device_delivery", node=NODE)[0]
    events.insert(events.index(delivery) + 1, delivery | {"kind": "device_resume", "status": 410})


def report_caught_up_with_empty_log(events: list[Event]) -> None:
    checkpoint_time = select_events(events, "checkpoint")[0]["time"]
    fault = select_matches(events, "fault", fault="remove_backlog_sources")[0]
    for sample in select_matches(events, "status", fault["time"], node=fault["node"]):
        if sample["time"] < checkpoint_time:
            sample["body"]["channels"][BACKLOG_CHANNEL]["messageCount"] = 0


def remove_links_while_caught_up(events: list[Event]) -> None:
    select_final_statuses(events, 10)[-1]["links"] = []


def withhold_caught_up(events: list[Event]) -> None:
    """Ends before the samples that the checkpoint's own check reads."""
    checkpoint_time = select_events(events, "checkpoint")[0]["time"]
    for sample in select_matches(events, "status", checkpoint_time - 45, node=NODE):
        if sample["time"] < checkpoint_time - 6:
            sample["body"]["channels"]["crew"]["caughtUp"] = False


MUTATIONS: list[tuple[Callable[[list[Event]], None], str]] = [
    (drop_survivor_messages, "lost"),
    (delay_catch_up, "late"),
    (swap_posts, "order"),
    (skip_unsaved_post_of_damaged_outbox, "order"),
    (skip_sequence, "gap"),
    (repeat_message, "duplicate"),
    (change_payload, "corrupt"),
    (reverse_snapshot, "unstable_offset"),
    (change_snapshot_payload, "corrupt"),
    (swap_batch_lines, "order"),
    (reset_message_count, "progress_lost"),
    (report_caught_up_with_backlog, "caught_up_with_backlog"),
    (report_caught_up_without_sources, "premature_caught_up"),
    (reuse_sequence_after_damage, "sequence_reuse"),
    (report_caught_up_after_own_loss, "caught_up_without_own_messages"),
    (clear_loss_counter, "unreported_loss"),
    (accept_stale_cursor, "missing_410"),
    (clear_offline_snapshots, "holder_without_copy"),
    (fail_offline_snapshots, "unreadable_stream"),
    (refuse_damaged_log_with_other_code, "unreadable_stream"),
    (refuse_damaged_log_after_link, "unreadable_stream"),
    (change_payload_before_abort, "corrupt"),
    (repeat_holder, "invalid_holders"),
    (change_retry_id, "idempotency"),
    (drop_saved_states, "never_saved"),
    (cut_off_from_crew, "isolation"),
    (add_one_sided_link, "one_sided_link"),
    (keep_handshake_pending, "pending_handshake"),
    (name_peer_as_broker, "impossible_broker"),
    (delay_channel_in_device_stream, "device_order"),
    (repeat_device_message, "device_duplicate"),
    (stall_device_stream, "device_message_missing"),
    (refuse_device_cursor, "device_unstable_cursor"),
    (report_caught_up_with_empty_log, "false_caught_up"),
    (remove_links_while_caught_up, "caught_up_without_link"),
    (withhold_caught_up, "late_caught_up"),
]


# Set before the workers fork. Each worker applies one mutation to its own copy.
_original_events: list[Event] = []


def count_mutated_violations(mutation_index: int) -> int:
    mutate, expected_kind = MUTATIONS[mutation_index]
    mutate(_original_events)
    return len(check_record(_original_events).violations[expected_kind])


def check_mutations(events: list[Event]) -> bool:
    """Prints the result of each mutation, and returns whether all were detected."""
    original_violations = check_record(events).violations
    _original_events[:] = events
    is_all_detected = True
    worker_count = min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)))
    with multiprocessing.get_context("fork").Pool(worker_count, maxtasksperchild=1) as pool:
        violation_counts = pool.imap(count_mutated_violations, range(len(MUTATIONS)))
        for (mutate, expected_kind), violation_count in zip(MUTATIONS, violation_counts, strict=True):
            added_count = violation_count - len(original_violations[expected_kind])
            print(f"{mutate.__name__}: {added_count} more {expected_kind}{'' if added_count > 0 else ', NOT DETECTED'}")
            is_all_detected &= added_count > 0
    return is_all_detected

"""Alters a record of the features' scenario in memory, and requires each alteration to be detected."""

from __future__ import annotations

from collections.abc import Callable

from ..record import Event, select_events
from .checks import check_record
from .clients import DEVICE_STREAM
from .scenario import LASTING_CHANNEL

Mutation = Callable[[list[Event]], list[Event]]


def replace_event(events: list[Event], target: Event, *replacements: Event) -> list[Event]:
    index = next(index for index, event in enumerate(events) if event is target)
    return [*events[:index], *replacements, *events[index + 1 :]]


def select_own_deliveries(events: list[Event], stream: str) -> list[Event]:
    """Returns the first contact's deliveries of its own posts. It has no fault."""
    deliveries = select_events(events, "delivery")
    return [event for event in deliveries if (event["node"], event["stream"]) == (0, stream) and "#0-" in event["label"]]


def drop_delivery(events: list[Event]) -> list[Event]:
    return replace_event(events, select_own_deliveries(events, LASTING_CHANNEL)[20])


def repeat_delivery(events: list[Event]) -> list[Event]:
    delivery = select_own_deliveries(events, LASTING_CHANNEL)[20]
    return replace_event(events, delivery, delivery, delivery)


def swap_channels(events: list[Event]) -> list[Event]:
    deliveries = select_own_deliveries(events, DEVICE_STREAM)[20:]
    first, second = next(pair for pair in zip(deliveries, deliveries[1:]) if pair[0]["label"][0] != pair[1]["label"][0])
    return replace_event(replace_event(events, first), second, second, first)


def hide_pruned_errors(events: list[Event]) -> list[Event]:
    return [event for event in events if event["kind"] != "stream_error" or event["body"]["code"] != "pruned"]


def leak_message(events: list[Event]) -> list[Event]:
    (roles,) = select_events(events, "roles")
    delivery = select_own_deliveries(events, roles["private_channel"])[-5]
    return replace_event(events, delivery, delivery, delivery | {"node": roles["roles"]["removed"]})


def change_last_history(change: Callable[[list[str]], list[str]]) -> Mutation:
    def mutate(events: list[Event]) -> list[Event]:
        histories = select_events(events, "history")
        history = [event for event in histories if (event["node"], event["channel"]) == (0, LASTING_CHANNEL)][-1]
        return replace_event(events, history, history | {"labels": change(history["labels"])})

    return mutate


def empty_claimed_histories(events: list[Event]) -> list[Event]:
    return [event | {"labels": []} if event.get("purpose") == "claim" else event for event in events]


def change_last_statuses(change: Callable[[list[Event], str], list[Event]]) -> Mutation:
    """Passes change the first contact's links in the last 40 s, and the id of the revoked device."""

    def mutate(events: list[Event]) -> list[Event]:
        (roles,) = select_events(events, "roles")
        revoked_id = roles["member_ids"][roles["roles"]["revoked"]]
        start_time = select_events(events, "quiet_end")[-1]["time"] - 40
        return [
            event | {"body": event["body"] | {"links": change(event["body"]["links"], revoked_id)}}
            if event["kind"] == "status" and event["node"] == 0 and event["time"] > start_time
            else event
            for event in events
        ]

    return mutate


MUTATIONS_BY_VIOLATION: dict[str, Mutation] = {
    "gap": drop_delivery,
    "duplicate": repeat_delivery,
    "order": swap_channels,
    "leak": leak_message,
    "incomplete": change_last_history(lambda labels: labels[200:]),
    "history_order": change_last_history(lambda labels: labels[::-1]),
    "false_caught_up": empty_claimed_histories,
    "isolation": change_last_statuses(lambda links, revoked_id: []),
    "revoked_peer": change_last_statuses(lambda links, revoked_id: [link | {"peer": revoked_id} for link in links]),
}


def check_feature_mutations(events: list[Event]) -> bool:
    original = check_record(events).violations
    is_all_detected = True
    for kind, mutation in [*MUTATIONS_BY_VIOLATION.items(), ("gap", hide_pruned_errors)]:
        is_detected = len(check_record(mutation(events)).violations[kind]) > len(original[kind])
        print(f"{'detected' if is_detected else 'UNDETECTED'}: {kind} after {mutation.__name__}")
        is_all_detected &= is_detected
    return is_all_detected

"""Limits and stream formats of docs/http-api.md."""

from __future__ import annotations

import contextlib
import http.client
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..delivery_checks import CATCH_UP_LIMIT_S
from ..network import disable_segmentation_offload, shape_downlink
from ..record import Event
from .fleet import MESSAGES_PATH, CaseNode, Fleet, Violation, require_condition, wait_until

MAX_PAYLOAD_SIZE = 65536
MAX_UNSAVED_POST_COUNT = (32 << 20) // MAX_PAYLOAD_SIZE
MAX_REQUEST_COUNT = 512


def check_unsaved_post_limit(fleet: Fleet) -> str:
    """Offline posts are refused at 32 MiB. The accepted ones survive a kill, and are saved in order."""
    nodes = fleet.add_laptops(4)
    author = nodes[1]
    author.send_request("POST", "/v1/disconnect")
    statuses = [fleet.try_post(author, MAX_PAYLOAD_SIZE)["status"] for _ in range(MAX_UNSAVED_POST_COUNT + 5)]
    stored_count = statuses.count(202)
    require_condition(MAX_UNSAVED_POST_COUNT - 5 < stored_count <= MAX_UNSAVED_POST_COUNT, f"{stored_count} stored")
    require_condition(set(statuses[stored_count:]) == {507}, f"statuses at the limit: {statuses[stored_count:]}")
    require_condition(not author.read_ids(), "a post that was made offline is in the stream")
    author.restart_process()
    elapsed_s = fleet.wait_until_saved(author, fleet.posts_by_author[author.member_id][-1][0])
    fleet.save_posts(author, 1, MAX_PAYLOAD_SIZE)
    fleet.wait_until_complete(nodes)
    require_condition(len(nodes[0].read_ids()) == stored_count + 1, "a refused post has been delivered")
    return f"{stored_count} posts saved in {elapsed_s:.1f} s"


def check_refusals_with_retry_delay(fleet: Fleet) -> str:
    """A post beyond the limit of requests or of the outbox gets a retry delay, stores nothing, and succeeds later."""
    nodes = fleet.add_laptops(4)
    author = nodes[1]
    refusals: list[Event] = []

    def post_message(size: int, key: str) -> bool:
        """Waits for the retry delay of a refusal, and returns whether the post was stored."""
        result = fleet.try_post(author, size, key=key)
        if result["status"] not in (200, 202):
            require_condition(result["status"] in (429, 503) and int(result["retry_after"]) > 0, str(result))
            refusals.append(result)
            time.sleep(int(result["retry_after"]))
        return result["status"] in (200, 202)

    with contextlib.ExitStack() as readers:
        for _ in range(MAX_REQUEST_COUNT):
            readers.enter_context(author.open_request("GET", f"{MESSAGES_PATH}?follow=true"))
        require_condition(not post_message(10, "first"), f"a post succeeded beside {MAX_REQUEST_COUNT} readers")
    # Each attempt has another payload, so a refused post that was stored all the same gets 422.
    wait_until(partial(post_message, 10, "first"), CATCH_UP_LIMIT_S, "a post after the readers have left")
    with disable_segmentation_offload(), shape_downlink(nodes[3].index, 300):
        keys = (f"key-{post_index}" for post_index in range(2 * MAX_UNSAVED_POST_COUNT))
        refused_key = next((key for key in keys if not post_message(MAX_PAYLOAD_SIZE, key)), "last")
        wait_until(partial(post_message, MAX_PAYLOAD_SIZE, refused_key), CATCH_UP_LIMIT_S, "a retry at a full outbox")
    fleet.wait_until_complete(nodes)
    require_condition(len(author.read_ids()) == len(fleet.posts_by_author[author.member_id]), "a refused post arrived")
    codes = Counter(refusal["body"]["code"] for refusal in refusals)
    require_condition(set(codes) == {"too_many_connections", "overloaded"}, f"the refusals were {codes}")
    return str(dict(codes))


def check_shutdown_responses(fleet: Fleet) -> str:
    """At SIGTERM a waiting post gets a response, and a following read ends without the last chunk."""
    node = fleet.add_node()
    with ThreadPoolExecutor(1) as executor, node.open_request("GET", f"{MESSAGES_PATH}?follow=true") as (response, _):
        future = executor.submit(node.send_request, "POST", f"{MESSAGES_PATH}?timeout_ms=60000", b"waiting", "key")
        time.sleep(1)
        node.stop_process()
        try:
            response.read()
            raise Violation("the following read has ended with the last chunk")
        except (http.client.IncompleteRead, ConnectionResetError):
            result = future.result()
    require_condition(result["status"] == 202 or (result["status"] == 503 and result["retry_after"]), str(result))
    node.restart_process()
    require_condition(node.get_channel_status()["unsavedCount"] == 1, "the waiting post is lost")
    return f"the post got {result['status']}"


def read_events(node: CaseNode, last_event_id: str | None, count: int) -> list[tuple[str, str]]:
    """Returns the event id and the message id of the next server-sent events."""
    headers = {"Accept": "text/event-stream"} | ({"Last-Event-ID": last_event_id} if last_event_id else {})
    events: list[tuple[str, str]] = []
    fields: dict[str, str] = {}
    with node.open_request("GET", f"{MESSAGES_PATH}?after=0", headers=headers) as (response, _):
        while len(events) < count and (line := response.readline()):
            name, _separator, value = line.decode().partition(":")
            fields[name] = value.strip()
            if not line.strip() and "data" in fields:
                events.append((fields.pop("id"), json.loads(fields.pop("data"))["id"]))
    return events


def check_event_stream_and_stalled_readers(fleet: Fleet) -> str:
    """Last-Event-ID resumes across a kill. Readers that take no data delay nobody."""
    nodes = fleet.add_laptops(4)
    node = nodes[1]
    path = f"{MESSAGES_PATH}?follow=true"
    with node.open_request("GET", path), nodes[0].open_request("GET", path):
        fleet.save_posts(nodes[0], 300, MAX_PAYLOAD_SIZE)
        fleet.wait_until_complete(nodes)
    events = read_events(node, None, 100)
    node.restart_process()
    events += read_events(node, events[-1][0], 200)
    require_condition([message_id for _, message_id in events] == node.read_ids(), "the events differ from the stream")
    return f"{len(events)} events"

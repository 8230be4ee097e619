"""HTTP clients that post, read and sample the status, and record each request's result."""

from __future__ import annotations

import base64
import contextlib
import hashlib
import http.client
import io
import itertools
import json
import os
import random
import threading
import time
from typing import Any

from .nodes import REQUEST_ERRORS, Node
from .record import Event, Recorder

RETRY_DELAY_S = 0.25
SAMPLE_INTERVAL_S = 0.5
MEAN_POST_INTERVAL_S = 0.7
PAYLOAD_SIZES = [0, 40, 1000, 8000, 65536]
PAYLOAD_SIZE_WEIGHTS = [2, 60, 35, 2.5, 0.5]
BATCH_LINE_COUNTS = [2, 10, 40, 200]
BATCH_LINE_COUNT_WEIGHTS = [4, 4, 3, 1]
MAX_BODY_SIZE = 65536
RAW_MEDIA_TYPE = "application/vnd.baltic-relay.raw"


def hash_payload(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:16]


def parse_message(line: bytes) -> Event:
    message: Event = json.loads(line)
    message["payload_hash"] = hash_payload(base64.b64decode(message.pop("payload")))
    return message


def parse_raw_messages(body: bytes) -> list[Event]:
    messages = []
    stream = io.BytesIO(body)
    for line in filter(bytes.strip, stream):
        message = json.loads(line)
        messages.append(message | {"payload_hash": hash_payload(stream.read(message["size"]))})
    return messages


def send_request(node: Node, method: str, path: str, body: bytes | None = None, key: str | None = None) -> Event:
    """Returns the fields to record. The status is None if there was no complete response."""
    result: Event = {"node": node.index, "start_time": node.recorder.get_time(), "status": None}
    try:
        with node.open_request(method, path, body, {"Idempotency-Key": key} if key else None) as (response, generation):
            result |= {"body": json.loads(response.read()), "status": response.status, "generation": generation}
            result["retry_after"] = response.getheader("Retry-After")
    except REQUEST_ERRORS as error:
        result["error"] = type(error).__name__
    return result


def split_batch_result(result: Event, is_first_attempt: bool) -> list[Event]:
    """Returns a result for each line. The response describes the last line.

    Its holders have the author's earlier messages too. After a retry, those may have been saved with other holders.
    """
    body = result["body"].copy()
    earlier_ids = body.pop("ids")[:-1]
    earlier_result: Event = result | (
        {"body": body} if is_first_attempt else {"status": 202, "body": {"state": "stored"}}
    )
    earlier_results = [earlier_result | {"body": earlier_result["body"] | {"id": line_id}} for line_id in earlier_ids]
    return [*earlier_results, result | {"body": body}]


def parse_body(body: bytes, is_raw: bool) -> list[Event]:
    return parse_raw_messages(body) if is_raw else [*map(parse_message, filter(None, body.splitlines()))]


def read_stream(node: Node, channel: str, query: str = "") -> Event:
    """Reads without following. The result has the messages before an abort too. Odd nodes use the raw format."""
    result: Event = {"start_time": node.recorder.get_time(), "complete": False, "generation": None}
    headers = {"Accept": RAW_MEDIA_TYPE} if node.index % 2 else None
    path = f"/v1/channels/{channel}/messages?{query}"
    body = b""
    try:
        with node.open_request("GET", path, headers=headers) as (response, generation):
            result["generation"] = generation
            if response.status == 200:
                body = response.read()
                result["complete"] = True
            else:
                result["error"] = f"{response.status} {json.loads(response.read())['code']}"
    except REQUEST_ERRORS as error:
        result["error"] = type(error).__name__
        if isinstance(error, http.client.IncompleteRead):
            body = error.partial
    return result | {"messages": parse_body(body, bool(headers))}


def read_snapshot(node: Node, channel: str, purpose: str) -> None:
    """Records the channel's stream from offset 0."""
    snapshot = read_stream(node, channel)
    messages = snapshot.pop("messages")
    snapshot["ids"] = [message["id"] for message in messages]
    snapshot["payload_hashes"] = [message["payload_hash"] for message in messages]
    node.recorder.add_event("snapshot", node=node.index, channel=channel, purpose=purpose, **snapshot)


class ChannelClient:
    """The application of one node in one channel. Its state survives the node's faults."""

    def __init__(self, node: Node, channel: str, seed: int, stop_event: threading.Event) -> None:
        self.last_holders: list[str] = []
        self._node = node
        self._channel = channel
        self._path = f"/v1/channels/{channel}/messages"
        self._generator = random.Random(f"{seed}/{node.index}/{channel}")
        self._stop_event = stop_event
        self._unsaved_ids: list[str] = []
        self._last_message: Event | None = None

    def post_messages(self) -> None:
        """Sends one request at a time, so that the author's order is the order of post_index."""
        post_index = 0
        for request_index in itertools.count():
            is_burst = request_index % 50 >= 40
            if self._stop_event.wait(0 if is_burst else self._generator.expovariate(1 / MEAN_POST_INTERVAL_S)):
                return
            payloads = self._draw_lines() if self._generator.random() < 0.02 else [self._draw_payload()]
            query = "wait=stored" if self._generator.random() < 0.3 else "wait=saved&timeout_ms=1000"
            attempt_indexes = itertools.count()
            for _ in range(2 if self._generator.random() < 0.1 else 1):
                while not self._send_posts(post_index, payloads, query, next(attempt_indexes)):
                    if self._stop_event.wait(RETRY_DELAY_S):
                        return
            post_index += len(payloads)

    def poll_unsaved_posts(self) -> None:
        while not self._stop_event.wait(1):
            for message_id in list(self._unsaved_ids):
                result = send_request(self._node, "GET", f"{self._path}/{message_id}")
                self._add_event("poll", id=message_id, **result)
                is_saved = result["status"] == 200 and result["body"]["state"] == "saved"
                if not is_saved and result["status"] != 404:
                    break
                self._unsaved_ids.remove(message_id)

    def read_messages(self) -> None:
        while not self._stop_event.is_set():
            try:
                self._follow_stream()
            except REQUEST_ERRORS:
                pass
            time.sleep(RETRY_DELAY_S)

    def _add_event(self, kind: str, **fields: Any) -> None:
        self._node.recorder.add_event(kind, **{"node": self._node.index, "channel": self._channel} | fields)

    def _draw_payload(self) -> bytes:
        return self._generator.randbytes(self._generator.choices(PAYLOAD_SIZES, PAYLOAD_SIZE_WEIGHTS)[0])

    def _draw_lines(self) -> list[bytes]:
        line_count = self._generator.choices(BATCH_LINE_COUNTS, BATCH_LINE_COUNT_WEIGHTS)[0]
        max_size = min(1000, MAX_BODY_SIZE // line_count // 2 - 1)
        return [
            self._generator.randbytes(self._generator.randint(1, max_size)).hex().encode() for _ in range(line_count)
        ]

    def _send_posts(self, first_index: int, payloads: list[bytes], query: str, attempt_index: int) -> bool:
        """Records one event for each payload. Several payloads are sent as one request to /lines."""
        if len(payloads) == 1:
            path, key = f"{self._path}?{query}", f"{self._channel}-{first_index}"
        else:
            path, key = f"/v1/channels/{self._channel}/lines?{query}&first_index={first_index}", self._channel
        result = send_request(self._node, "POST", path, b"\n".join(payloads), key)
        is_stored = result["status"] in (200, 202)
        line_results = [result] * len(payloads)
        if is_stored and len(payloads) > 1:
            line_results = split_batch_result(result, attempt_index == 0)
        for post_index, (payload, line_result) in enumerate(zip(payloads, line_results, strict=True), first_index):
            self._add_event(
                "post",
                post_index=post_index,
                payload_hash=hash_payload(payload),
                batch_size=len(payloads),
                **line_result,
            )
            if line_result["status"] == 200:
                self.last_holders = line_result["body"]["holders"]
            elif line_result["status"] == 202:
                self._unsaved_ids.append(line_result["body"]["id"])
        return is_stored

    def _follow_stream(self) -> None:
        last_message = self._last_message
        path = f"{self._path}?follow=true"
        if last_message:
            # The reader resumes by cursor. This request tests the other way to resume.
            query = f"&after={last_message['offset']}&after_id={last_message['id']}"
            with self._node.open_request("GET", path + query) as (response, generation):
                self._add_event("resume_by_id", status=response.status, generation=generation)
            path += f"&cursor={last_message['cursor']}"
        with self._node.open_request("GET", path, timeout_s=60) as (response, generation):
            self._add_event("resume", status=response.status, generation=generation)
            if response.status == 410:
                self._last_message = None
            if response.status != 200:
                return
            threading.Thread(target=read_snapshot, args=(self._node, self._channel, "resume"), daemon=True).start()
            for line in response:
                if line.endswith(b"\n") and line.strip():
                    self._last_message = parse_message(line)
                    self._add_event("delivery", generation=generation, **self._last_message)


def follow_device_stream(node: Node, stop_event: threading.Event) -> None:
    """Reads all followed channels as one stream, and resumes from its cursor after each fault."""
    cursor_query = ""
    while not stop_event.wait(RETRY_DELAY_S):
        with (
            contextlib.suppress(*REQUEST_ERRORS),
            node.open_request("GET", f"/v1/messages?follow=true{cursor_query}", timeout_s=60) as (response, generation),
        ):
            node.recorder.add_event("device_resume", node=node.index, status=response.status, generation=generation)
            if response.status == 410:
                cursor_query = ""
            if response.status != 200:
                continue
            for line in response:
                if line.endswith(b"\n") and line.strip():
                    message = parse_message(line)
                    cursor_query = f"&cursor={message['cursor']}"
                    node.recorder.add_event("device_delivery", node=node.index, generation=generation, **message)


def sample_status(node: Node, stop_event: threading.Event) -> None:
    while not stop_event.wait(SAMPLE_INTERVAL_S):
        result = send_request(node, "GET", "/v1/status")
        if result["status"] == 200:
            result["own_feed_losses"] = result["body"].pop("counters").get("own_feed_losses", 0)
            node.recorder.add_event("status", **result)


def sample_load(recorder: Recorder, stop_event: threading.Event) -> None:
    """Records how late this process wakes, which tells CPU starvation from a node's fault."""
    while True:
        due_time = recorder.get_time() + SAMPLE_INTERVAL_S
        if stop_event.wait(SAMPLE_INTERVAL_S):
            return
        recorder.add_event("load", delay_s=recorder.get_time() - due_time, load_average=os.getloadavg()[0])

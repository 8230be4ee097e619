"""The application of one device: it posts to all its channels, reads every stream, and records each result."""

from __future__ import annotations

import base64
import contextlib
import itertools
import json
import random
import threading
import time

from ..clients import RETRY_DELAY_S, hash_payload, send_request
from ..nodes import REQUEST_ERRORS, Node
from ..record import Event

MEAN_POST_INTERVAL_S = 0.2
PADDING_SIZES = [0, 500, 500, 4000]
PRIVATE_PREFIX = "secret#"
OPEN_PREFIX = "post#"
# The stream name under which the record has the device stream.
DEVICE_STREAM = "*"


def describe_message(message: Event) -> Event:
    payload = base64.b64decode(message["payload"])
    label = payload.partition(b" ")[0].decode(errors="replace")
    return {"label": label, "id": message["id"], "payload_hash": hash_payload(payload)}


class Application:
    def __init__(self, node: Node, seed: int, stop_event: threading.Event) -> None:
        self.channels: list[str] = []
        self._node = node
        self._generator = random.Random(f"{seed}/{node.index}")
        self._stop_event = stop_event

    def add_stream(self, stream: str) -> None:
        """Starts a reader, and includes a channel in the later posts."""
        if stream != DEVICE_STREAM:
            self.channels.append(stream)
        threading.Thread(target=self._follow_stream, args=(stream,), daemon=True).start()

    def post_messages(self) -> None:
        """Sends one request at a time, so that post_index is the author's order across channels."""
        for post_index in itertools.count():
            if self._stop_event.wait(self._generator.expovariate(1 / MEAN_POST_INTERVAL_S)):
                return
            channel = self._generator.choice(self.channels)
            prefix = PRIVATE_PREFIX if channel.startswith("private:") else OPEN_PREFIX
            label = f"{prefix}{self._node.index}-{post_index}"
            payload = f"{label} {self._generator.randbytes(self._generator.choice(PADDING_SIZES)).hex()}".encode()
            for _ in range(2 if self._generator.random() < 0.15 else 1):
                while not self._send_post(channel, post_index, label, payload):
                    if self._stop_event.wait(RETRY_DELAY_S):
                        return

    def _send_post(self, channel: str, post_index: int, label: str, payload: bytes) -> bool:
        """Returns whether the outcome is final."""
        roster: Event = {}
        if label.startswith(PRIVATE_PREFIX):
            roster = send_request(self._node, "GET", f"/v1/channels/{channel}/members").get("body", {})
        query = self._generator.choice(["wait=stored", "wait=saved&timeout_ms=500"])
        first_generation = self._node.state.generation
        result = send_request(self._node, "POST", f"/v1/channels/{channel}/messages?{query}", payload, label)
        if result.get("error") != "ConnectionRefusedError":
            self._node.recorder.add_event(
                "post",
                channel=channel,
                post_index=post_index,
                label=label,
                payload_hash=hash_payload(payload),
                members=roster.get("members"),
                former_members=roster.get("formerMembers", []),
                generations=[first_generation, self._node.state.generation],
                **result,
            )
        return result["status"] not in (None, 429, 503)

    def _follow_stream(self, stream: str) -> None:
        """Resumes from the stored cursor after each fault, and from the error's cursor after a gap."""
        path = "/v1/messages" if stream == DEVICE_STREAM else f"/v1/channels/{stream}/messages"
        add_event = self._node.recorder.add_event
        cursor = None
        while not self._stop_event.wait(RETRY_DELAY_S):
            query = f"?follow=true&cursor={cursor}" if cursor else "?follow=true"
            with (
                contextlib.suppress(*REQUEST_ERRORS),
                self._node.open_request("GET", path + query, timeout_s=60) as (response, generation),
            ):
                fields = {"node": self._node.index, "stream": stream, "generation": generation}
                if response.status != 200:
                    error = json.loads(response.read())
                    add_event("stream_error", status=response.status, body=error, **fields)
                    cursor = error.get("cursor") if response.status == 410 else cursor
                    continue
                for line in response:
                    if line.endswith(b"\n") and line.strip():
                        message = json.loads(line)
                        cursor = message["cursor"]
                        add_event("delivery", **describe_message(message), **fields)

    def read_history(self, channel: str, purpose: str) -> None:
        """Records all pages of the channel, oldest message first."""
        start_time = self._node.recorder.get_time()
        messages: list[Event] = []
        is_complete = True
        query: str | None = ""
        while query is not None:
            result = send_request(self._node, "GET", f"/v1/channels/{channel}/history?limit=700{query}")
            if result["status"] != 200:
                self._node.recorder.add_event("history_error", channel=channel, **result)
                return
            page = result["body"]
            messages += map(describe_message, page["messages"])
            is_complete &= page["complete"]
            query = page["next"] and f"&before={page['next']}"
        self._node.recorder.add_event(
            "history",
            node=self._node.index,
            channel=channel,
            purpose=purpose,
            start_time=start_time,
            complete=is_complete,
            labels=[message["label"] for message in reversed(messages)],
        )

    def read_state(self) -> None:
        """Records the unsaved posts, and a few samples of the status, since live posts may withdraw a claim."""
        result = send_request(self._node, "GET", "/v1/posts?state=stored")
        labels = [describe_message(post)["label"] for post in result["body"]["posts"]]
        samples = []
        for _ in range(5):
            samples.append(send_request(self._node, "GET", "/v1/status")["body"]["channels"])
            time.sleep(RETRY_DELAY_S)
        self._node.recorder.add_event(
            "final_state", node=self._node.index, generation=result["generation"], unsaved=labels, samples=samples
        )

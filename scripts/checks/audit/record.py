"""The record of a run: one JSON object for each fault, request and response."""

from __future__ import annotations

import json
import queue
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Recorder:
    """One thread writes the file. With a lock for all clients, busy cores limited the readers to 2,000 events/s."""

    def __init__(self, path: Path) -> None:
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._start_time = time.monotonic()
        self._writer = ThreadPoolExecutor(1).submit(self._write_lines, path)

    def get_time(self) -> float:
        return round(time.monotonic() - self._start_time, 4)

    def sleep_until(self, target_time: float) -> None:
        time.sleep(max(0.0, target_time - self.get_time()))

    def add_event(self, kind: str, **fields: Any) -> None:
        self._lines.put(json.dumps({"kind": kind, "time": self.get_time(), **fields}))

    def close(self) -> None:
        """Raises the exception of a failed write."""
        self._lines.put(None)
        self._writer.result()

    def _write_lines(self, path: Path) -> None:
        with path.open("w", encoding="utf-8") as file:
            while line := self._lines.get():
                print(line, file=file)


def read_record(path: Path) -> list[Event]:
    with path.open(encoding="utf-8") as lines:
        return sorted(map(json.loads, lines), key=lambda event: event["time"])


def select_events(events: list[Event], kind: str) -> list[Event]:
    return [event for event in events if event["kind"] == kind]

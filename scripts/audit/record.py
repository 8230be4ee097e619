"""The record of a run: one JSON object for each fault, request and response."""

from __future__ import annotations

import json
import threading
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("w", encoding="utf-8")
        self._lock = threading.Lock()
        self._start_time = time.monotonic()

    def get_time(self) -> float:
        return round(time.monotonic() - self._start_time, 4)

    def sleep_until(self, target_time: float) -> None:
        time.sleep(max(0.0, target_time - self.get_time()))

    def add_event(self, kind: str, **fields: Any) -> None:
        with self._lock:
            if not self._file.closed:
                print(json.dumps({"kind": kind, "time": self.get_time(), **fields}), file=self._file)

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_record(path: Path) -> list[Event]:
    with path.open(encoding="utf-8") as lines:
        return [json.loads(line) for line in lines]


def select_events(events: list[Event], kind: str) -> list[Event]:
    return [event for event in events if event["kind"] == kind]

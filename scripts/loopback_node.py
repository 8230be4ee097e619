"""Runs a node as a process on loopback, and calls its HTTP API."""

import http.client
import json
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import quote

TIMEOUT_S = 60


def require_condition(condition: object, description: str) -> None:
    if not condition:
        raise SystemExit(f"failed: {description}")


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        require_condition(time.monotonic() < deadline, f"{description} within {timeout_s} s")
        time.sleep(0.1)


def find_free_address() -> str:
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


def get_channel_path(channel: str) -> str:
    return f"/v1/channels/{quote(channel, safe='')}"


class LoopbackNode:
    def __init__(self, launcher: Path, data_directory: Path, arguments: list[str]) -> None:
        """Enrolls the device with the authority beside data_directory. arguments are those of `node run`."""
        self.data_directory = data_directory
        self._arguments = arguments
        self._process: subprocess.Popen[bytes] | None = None
        self._address_path = data_directory / "identity" / "api-address"
        authority = data_directory.parent / "authority"
        if not authority.exists():
            subprocess.run([launcher, "deployment", "create", authority], check=True, stdout=subprocess.DEVNULL)
        options: list[str | Path] = ["--deployment", authority, "--data", data_directory, "--class", "laptop"]
        subprocess.run([launcher, "device", "enroll", *options], check=True, stdout=subprocess.DEVNULL)
        self._token = (data_directory / "identity" / "api-token").read_text().strip()

    def start_process(self, launcher: Path, *arguments: str) -> None:
        self._address_path.write_text("")
        with self.data_directory.with_suffix(".log").open("ab") as log:
            command = [str(launcher), "node", "run", "--data", str(self.data_directory), *self._arguments, *arguments]
            self._process = subprocess.Popen(command, stderr=log)
        wait_until(self._address_path.read_text, f"{self.data_directory} starts")

    def stop_process(self, is_graceful: bool = True) -> None:
        if self._process is not None:
            (self._process.terminate if is_graceful else self._process.kill)()
            self._process.wait(TIMEOUT_S)

    def call_api(self, method: str, path: str, body: bytes | None = None, key: str | None = None) -> bytes:
        """Retries an overload, and requires a 2xx status."""
        headers = {"Authorization": f"Bearer {self._token}"} | ({"Idempotency-Key": key} if key else {})
        address = self._address_path.read_text().strip()
        while True:
            with closing(http.client.HTTPConnection(address, timeout=2 * TIMEOUT_S)) as connection:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                content = response.read()
            if response.status != http.client.TOO_MANY_REQUESTS:
                require_condition(response.status < 300, f"{method} {path} returned {response.status} {content[:300]!r}")
                return content
            time.sleep(int(response.headers["Retry-After"]))

    def get_json(self, path: str) -> Any:
        return json.loads(self.call_api("GET", path))

    def read_stream(self, path: str) -> list[Any]:
        return [json.loads(line) for line in self.call_api("GET", path).splitlines()]

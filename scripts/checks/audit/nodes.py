"""Node processes and their disks. The caller is in private namespaces."""

from __future__ import annotations

import contextlib
import errno
import http.client
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from .record import Recorder

UDP_PORT = 7400
HTTP_BASE_PORT = 8400
DISK_SIZE = "96m"
REQUEST_ERRORS = (OSError, http.client.HTTPException)


@dataclass(frozen=True)
class NodeConfig:
    index: int
    device_class: str
    firewall: str
    channels: tuple[str, ...]

    @property
    def address(self) -> str:
        return f"127.0.1.{self.index + 1}"


CONFIGS = [
    NodeConfig(0, "laptop", "public", ("all", "ops")),
    NodeConfig(1, "laptop", "public", ("all",)),
    NodeConfig(2, "laptop", "public", ()),
    NodeConfig(3, "laptop", "cone", ("all", "ops")),
    NodeConfig(4, "laptop", "cone", ("all", "ops")),
    NodeConfig(5, "laptop", "cone", ("all",)),
    NodeConfig(6, "laptop", "symmetric", ("all", "field")),
    NodeConfig(7, "phone", "cone", ("all", "crew")),
    NodeConfig(8, "phone", "cone", ("all", "ops")),
    NodeConfig(9, "phone", "cone", ("ops", "field")),
    NodeConfig(10, "phone", "cone", ("all", "field")),
    NodeConfig(11, "phone", "symmetric", ("crew",)),
    NodeConfig(12, "phone", "symmetric", ("all", "ops")),
    NodeConfig(13, "phone", "symmetric", ("ops", "field")),
]
CONTACTS = [config for config in CONFIGS if config.firewall == "public"]


@dataclass
class NodeState:
    """What the script has done to a node. Each loss of disk content increments generation."""

    running: bool = False
    paused: bool = False
    connected: bool = True
    disk_full: bool = False
    unfollowed_channel: str | None = None
    generation: int = 0


class Node:
    def __init__(self, config: NodeConfig, launcher: Path, output_directory: Path, recorder: Recorder) -> None:
        self.config = config
        self.index = config.index
        self.state = NodeState()
        self.recorder = recorder
        self.contacts = CONTACTS
        self.udp_port = UDP_PORT
        self.boot_clock_offset_s = 0
        self.environment = dict(os.environ)
        self.launcher = launcher
        self._output_directory = output_directory
        self._data_directory = output_directory / "data" / str(self.index)
        self._store_directory = self._data_directory / "store"
        self._backup_directory = output_directory / "data" / f"{self.index}-backup"
        self._process: subprocess.Popen[bytes] | None = None
        self._token = ""
        self._state_lock = threading.Lock()
        self._damaged_log_directories: set[Path] = set()

    def enroll_device(self, authority_directory: Path) -> None:
        self._data_directory.mkdir(parents=True)
        self._mount_disk()
        command = [str(self.launcher), "device", "enroll", "--deployment", str(authority_directory)]
        command += ["--data", str(self._data_directory), "--class", self.config.device_class]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        self._token = (self._data_directory / "identity" / "api-token").read_text().strip()

    def _mount_disk(self) -> None:
        mount_options = f"size={DISK_SIZE},mode=700"
        subprocess.run(["mount", "-n", "-t", "tmpfs", "-o", mount_options, "tmpfs", self._data_directory], check=True)

    def update_state(self, **changes: Any) -> None:
        with self._state_lock:
            self.state = NodeState(**asdict(self.state) | changes)
            self.recorder.add_event("state", node=self.index, **asdict(self.state))

    def start_process(self, offline: bool = False) -> None:
        """Only the first start passes --follow, so later ones test that following is persistent."""
        command = [str(self.launcher), "node", "run", "--data", str(self._data_directory)]
        command += ["--listen", f"{self.config.address}:{self.udp_port}", "--firewall", self.config.firewall]
        command += ["--http", f"127.0.0.1:{HTTP_BASE_PORT + self.index}"]
        for contact in self.contacts:
            if contact != self.config:
                command += ["--contact", f"{contact.address}:{UDP_PORT}"]
        if self._process is None:
            for channel in self.config.channels:
                command += ["--follow", channel]
        if offline:
            command.append("--offline")
        if self.boot_clock_offset_s:
            command = ["unshare", "--time", f"--boottime={self.boot_clock_offset_s}", *command]
        self.update_state(running=True, paused=False, connected=not offline)
        with (self._output_directory / f"node-{self.index}.log").open("a") as log:
            print(f"--- start at {self.recorder.get_time()} s: {self.state}", file=log, flush=True)
            # In the script's process group, a paused node would get SIGHUP when the calling shell exits.
            self._process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, env=self.environment
            )

    def kill_process(self) -> None:
        if self._process is None or not self.state.running:
            return
        if self._process.poll() is not None:
            self.recorder.add_event("exit", node=self.index, exit_code=self._process.returncode)
        self.update_state(running=False)
        self._process.kill()
        self._process.wait()

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        assert self._process is not None
        self.update_state(paused=True)
        self._process.send_signal(signal.SIGSTOP)
        yield
        self._process.send_signal(signal.SIGCONT)
        self.update_state(paused=False)

    @contextlib.contextmanager
    def open_request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 10,
    ) -> Iterator[tuple[http.client.HTTPResponse, int]]:
        """Yields the response and the disk generation of the process that sends it."""
        headers = {"Authorization": f"Bearer {self._token}"} | (headers or {})
        connection = http.client.HTTPConnection("127.0.0.1", HTTP_BASE_PORT + self.index, timeout=timeout_s)
        with contextlib.closing(connection):
            generation = self.state.generation
            connection.connect()
            if generation != self.state.generation:
                raise ConnectionAbortedError("the disk generation changed during connect")
            connection.request(method, path, body, headers)
            yield connection.getresponse(), generation

    def send_command(self, method: str, path: str) -> None:
        """Retries until the node responds, for at most 30 s, and records the status or None."""
        status = None
        deadline = time.monotonic() + 30
        while status is None and time.monotonic() < deadline:
            try:
                with self.open_request(method, path) as (response, _):
                    status = response.status
            except REQUEST_ERRORS:
                time.sleep(0.1)
        self.recorder.add_event("command", node=self.index, method=method, path=path, status=status)

    def unfollow_channel(self, channel: str) -> None:
        self.update_state(unfollowed_channel=channel)
        self.send_command("DELETE", f"/v1/channels/{channel}")

    def back_up_store(self) -> None:
        shutil.rmtree(self._backup_directory, ignore_errors=True)
        with self.pause_process():
            time.sleep(0.2)  # SIGSTOP is asynchronous.
            self._store_directory.mkdir(exist_ok=True)
            shutil.copytree(self._store_directory, self._backup_directory)

    def delete_store(self) -> None:
        self.update_state(generation=self.state.generation + 1)
        shutil.rmtree(self._store_directory, ignore_errors=True)
        self._damaged_log_directories.clear()
        self.recorder.add_event("store_deletion", node=self.index)

    def restore_store(self) -> None:
        """The backup is from the same fault, so it has the store's earlier damage."""
        self.update_state(generation=self.state.generation + 1)
        shutil.rmtree(self._store_directory, ignore_errors=True)
        shutil.copytree(self._backup_directory, self._store_directory)

    def corrupt_store(self, generator: random.Random) -> None:
        """Overwrites, truncates or deletes up to three segments, indexes, outboxes or states, and two other files."""
        paths = sorted(path for path in self._store_directory.rglob("*") if path.is_file() and path.stat().st_size)
        primary_paths = [p for p in paths if p.suffix in (".segment", ".index") or p.parent == self._store_directory]
        self.corrupt_files(primary_paths, 3, generator)
        self.corrupt_files([path for path in paths if path not in primary_paths], 2, generator)
        self.update_state(generation=self.state.generation + 1)

    def corrupt_files(self, paths: list[Path], max_count: int, generator: random.Random) -> None:
        for path in generator.sample(paths, min(max_count, len(paths))):
            content = bytearray(path.read_bytes())
            position = generator.randrange(len(content))
            damage = generator.choice(["overwrite", "overwrite", "truncate", "delete"])
            if damage == "delete":
                path.unlink()
            elif damage == "truncate":
                path.write_bytes(content[:position])
            else:
                length = min(generator.choice([1, 512, 4096]), len(content) - position)
                content[position : position + length] = generator.randbytes(length)
                path.write_bytes(content)
            self._record_damage(path, damage, position)

    def truncate_log(self, channel_id: str, generator: random.Random) -> None:
        """Cuts the channel's segments and indexes within their first half, and keeps the outbox and the state."""
        for path in sorted((self._store_directory / f"channel-{channel_id}").iterdir()):
            self._truncate_file(path, generator.randint(0, path.stat().st_size // 2))
        self.update_state(generation=self.state.generation + 1)

    def has_damaged_log(self) -> bool:
        return bool(self._damaged_log_directories)

    def truncate_intact_log_indexes(self, generator: random.Random) -> None:
        """Cuts the indexes of the logs without segment damage. No header is lost, so the generation stays."""
        for path in sorted(self._store_directory.rglob("*.index")):
            if path.parent not in self._damaged_log_directories:
                self._truncate_file(path, generator.randint(0, path.stat().st_size), keeps_generation=True)

    def truncate_damaged_log_indexes(self, generator: random.Random) -> None:
        """Cuts the indexes of the logs with segment damage. They have the only copy of some headers."""
        for path in sorted(self._store_directory.rglob("*.index")):
            if path.parent in self._damaged_log_directories:
                self._truncate_file(path, generator.randint(0, path.stat().st_size))
        self.update_state(generation=self.state.generation + 1)

    def _truncate_file(self, path: Path, size: int, keeps_generation: bool = False) -> None:
        os.truncate(path, size)
        self._record_damage(path, "truncate", size, keeps_generation)

    def _record_damage(self, path: Path, damage: str, position: int, keeps_generation: bool = False) -> None:
        if path.suffix == ".segment":
            self._damaged_log_directories.add(path.parent)
        self.recorder.add_event(
            "damage",
            node=self.index,
            generation=self.state.generation,
            keeps_generation=keeps_generation,
            file=str(path.relative_to(self._store_directory)),
            damage=damage,
            position=position,
        )

    @contextlib.contextmanager
    def fill_disk(self) -> Iterator[None]:
        self.update_state(disk_full=True)
        filler_path = self._data_directory / "filler"
        with filler_path.open("wb", buffering=0) as filler:
            try:
                while True:
                    filler.write(bytes(1 << 20))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
        yield
        filler_path.unlink()
        self.update_state(disk_full=False)

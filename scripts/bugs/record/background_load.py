"""The features sync and notify of run_load.py."""

from __future__ import annotations

import json
import random
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

NOTIFIED_CHANNELS = ("busy", "all", "trio")
MEAN_NOTIFIER_LIFETIME_S = 60
WEBHOOK_FAILURE_PROBABILITY = 0.1
FIRST_START_TIMEOUT_S = 60
NOTIFICATION_TIMEOUT_S = 60  # `baltic notify` retries at least every 30 s.

Node = Any  # A netlab.LabNode with the attributes that run_load.py adds.


@dataclass
class Notifier:
    """One `baltic notify`, and what its webhook has accepted."""

    node: Node
    channel: str
    url: str = ""
    process: subprocess.Popen[bytes] | None = None
    accepted_ids: set[str] = field(default_factory=set)

    def kill_process(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None


class BackgroundLoad:
    def __init__(self, run: Any) -> None:
        """run is the LoadRun."""
        self._run = run
        self._notifiers: list[Notifier] = []
        self._process_lock = threading.Lock()

    def sync_channels(self, node: Node, generator: random.Random, wait_for_duration: Callable[[], None]) -> None:
        """Acts as a phone: after a time offline it syncs and disconnects. It then shows what it has, and what is unsaved."""
        run, timeout_ms = self._run, generator.choice((0, 300, 3000, 25_000, 25_000))
        with run.record_condition(node, "offline"):
            if generator.random() < 0.5:
                run.stop_node(node, generator.random() < 0.5)
                run.start_node(node, offline=True)
            run.send_request(node, "control", "POST", "/v1/disconnect")
            wait_for_duration()
        run.send_request(node, "sync", "POST", f"/v1/sync?timeout_ms={timeout_ms}", timeout_ms=timeout_ms)
        with run.record_condition(node, "offline"):
            run.send_request(node, "control", "POST", "/v1/disconnect")
            run.poll_status(node)
            for post in [post for post in node.acknowledged if not post["is_saved"] and post["disk"] == node.disk][:50]:
                run.poll_post_state(node, post)
            run.send_request(node, "control", "POST", "/v1/connect")

    def start_notifiers(self) -> None:
        """Returns when each notifier has stored its first position, so that it owes every post."""
        generator = self._run.create_random("notifiers")
        for channel in NOTIFIED_CHANNELS:
            notifier = Notifier(generator.choice(self._run.followers[channel]), channel)
            self._start_webhook(notifier)
            self._notifiers.append(notifier)
            self._start_process(notifier)
        deadline = time.monotonic() + FIRST_START_TIMEOUT_S
        while sum(len(list(node.data_directory.glob(f"identity/notify-{'?' * 36}"))) for node in self._run.nodes) < len(self._notifiers):
            if time.monotonic() > deadline:
                raise RuntimeError(f"a notifier has stored no position within {FIRST_START_TIMEOUT_S} s")
            time.sleep(0.1)
        for notifier in self._notifiers:
            self._run.start_thread(self._supervise_notifier, notifier)

    def kill_notifiers(self, node: Node) -> None:
        """node is stopped, so they stay down until its next start."""
        with self._process_lock:
            for notifier in self._notifiers:
                if notifier.node is node:
                    notifier.kill_process()

    def wait_until_notified(self) -> None:
        """Only selects the end of the wait: the checker decides which ids are owed."""
        notifiers = [notifier for notifier in self._notifiers if notifier.node in self._run.nodes]
        for _ in range(NOTIFICATION_TIMEOUT_S):
            views = [(notifier, notifier.node.current_views[notifier.channel]) for notifier in notifiers]
            if all({*view.ids[-20:]} <= notifier.accepted_ids for notifier, view in views) or self._run.stopped.wait(1):
                break
        self._run.stopped.wait(2)
        for notifier in notifiers:
            self._run.record_event("notifier_end", node=notifier.node.name, disk=notifier.node.disk, channel=notifier.channel)

    def _start_webhook(self, notifier: Notifier) -> None:
        run, generator = self._run, self._run.create_random("webhook", notifier.channel)

        class WebhookHandler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                text = self.rfile.read(int(self.headers["Content-Length"]))
                if len(text) < int(self.headers["Content-Length"]):
                    return  # The notifier was killed.
                body, status = json.loads(text), 500 if generator.random() < WEBHOOK_FAILURE_PROBABILITY else 204
                run.record_event("notification", node=notifier.node.name, channel=notifier.channel, body=body, status=status)
                if status == 204:
                    notifier.accepted_ids.update(body["ids"])
                self.send_response(status)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, format: str, *args: Any) -> None:
                pass

        with notifier.node.host.enter_namespace():
            server = HTTPServer(("127.0.0.1", 0), WebhookHandler)
        notifier.url = f"http://127.0.0.1:{server.server_port}/{notifier.channel}"
        run.start_thread(server.serve_forever)

    def _start_process(self, notifier: Notifier) -> None:
        node = notifier.node
        arguments = ["notify", "--data", str(node.data_directory), notifier.channel, "--webhook", notifier.url]
        with (self._run.options.out / f"notify-{notifier.channel}.log").open("ab") as log_file:
            command = ["ip", "netns", "exec", node.host.namespace, str(self._run.lab.launcher), *arguments]
            notifier.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)

    def _supervise_notifier(self, notifier: Notifier) -> None:
        """Kills the process at random during the load, and restarts it whenever it has ended."""
        run, generator = self._run, self._run.create_random("notifier", notifier.channel)
        while not run.stopped.wait(1):
            with self._process_lock:
                exit_code = notifier.process.poll() if notifier.process else None
                if exit_code is not None:
                    run.record_event("notifier_exit", node=notifier.node.name, channel=notifier.channel, exit_code=exit_code)
                if exit_code is not None or not run.posting_stopped.is_set() and generator.random() < 1 / MEAN_NOTIFIER_LIFETIME_S:
                    notifier.kill_process()
                elif notifier.process is None and notifier.node.is_running and not run.stopped.is_set():
                    self._start_process(notifier)

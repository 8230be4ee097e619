#!/usr/bin/env python3
"""Runs concurrent puts, gets and deletions of attachments on small disks under faults, and checks the record of all replies.

Usage: attachment_disk_load.py SEED [--duration S] [--earlier N] [--faults a,b,...]
N nodes start on release 0.2.0, and are upgraded when they restart.
"""

import argparse
import http.client
import json
import os
import random
import shutil
import sys
import threading
import time
from collections import Counter
from dataclasses import dataclass

from attachment_support import fetch_attachment, get_attachment_status
from netlab import CHANNEL, Lab, LabNode, wait_until_connected
from operator_support import get_launcher, poll_condition, require_promise, run_case

parser = argparse.ArgumentParser()
parser.add_argument("seed", type=int)
parser.add_argument("--duration", type=float, default=70)
parser.add_argument("--earlier", type=int, default=0)
parser.add_argument("--faults", default="kill,pause,partition,fill,fill,damage,remove,truncate")
OPTIONS = parser.parse_args()
MIB = 1 << 20
SIZES = (0, 1, 32_768, 32_769, 65_536, 100_000, 300_000, 300_000, MIB, 3 * MIB)
CLIENT_TIMEOUT_S = 40
RECOVERY_TIMEOUT_S = 70
EXPECTED_STATUSES = {"put": {200, 202, 507}, "get": {200, 206, 504, 507}, "delete": {200, 204, 409}, "status": {200}}


@dataclass
class Attachment:
    author: LabNode
    content: bytes
    reference: str
    is_saved: bool = False
    is_cancelled: bool = False


def send_request(node: LabNode, method: str, path: str, body: object = None, headers: dict | None = None) -> tuple[object, bytes]:
    """Returns the HTTP status or the name of the exception, and the received part of the body."""
    with node.host.enter_namespace():
        connection = http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=CLIENT_TIMEOUT_S)
        try:
            connection.request(method, path, body, {**node.get_authorization_header(), **(headers or {})})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__, getattr(error, "partial", b"")
        finally:
            connection.close()


def run_scenario(lab: Lab) -> str:
    generator = random.Random(OPTIONS.seed)
    nodes = [lab.add_contact(f"n{index}", device_class=("laptop", "phone")[index % 2]) for index in range(6)]
    volumes = {node: lab.move_to_tmpfs(node, 200) for node in nodes}
    launcher = lab.launcher
    for index, node in enumerate(nodes):
        lab.launcher = get_launcher("BALTIC_0_2_0") if index < OPTIONS.earlier else launcher
        node.start_process()
    lab.launcher = launcher
    wait_until_connected(nodes)
    attachments: list[Attachment] = []
    violations: list[str] = []
    reply_counts: Counter = Counter()
    end_time = time.monotonic() + OPTIONS.duration

    def send_random_request(choices: random.Random) -> None:
        node = choices.choice(nodes)
        kind = choices.choice(["put", "get", "get", "get", "get", "delete", "status"]) if attachments else "put"
        if kind == "put":
            content = os.urandom(choices.choice(SIZES))
            body = iter([content]) if content and choices.random() < 0.3 else content
            status, reply = send_request(node, "POST", f"/v1/channels/{CHANNEL}/attachments?wait=saved&timeout_ms=2000", body)
            if status in (200, 202):
                attachments.append(Attachment(node, content, json.loads(reply)["reference"], status == 200))
        else:
            attachment = choices.choice(attachments)
            path, content = f"/v1/attachments/{attachment.reference}", attachment.content
            if kind == "get":
                start = choices.randrange(len(content)) if content and choices.random() < 0.4 else None
                end = None if start is None else choices.randrange(start, len(content)) + 1
                status, reply = send_request(node, "GET", f"{path}?timeout_ms=2000", None, {} if start is None else {"Range": f"bytes={start}-{end - 1}"})
                if (status in (200, 206) and reply != content[start:end]) or (status == "IncompleteRead" and not content[start:end].startswith(reply)):
                    violations.append(f"{node.name}: a get has returned wrong bytes")
            elif kind == "delete":
                attachment.is_cancelled |= node is attachment.author and not attachment.is_saved
                status, reply = send_request(node, "DELETE", path)
            else:
                status, reply = send_request(node, "GET", f"{path}/status")
        reply_counts[kind, status] += 1
        if status == "TimeoutError" or (isinstance(status, int) and status not in EXPECTED_STATUSES[kind]):
            violations.append(f"{node.name}: {kind} has returned {status} {reply[:160]!r}")

    def run_client(seed: int) -> None:
        choices = random.Random(seed)
        while time.monotonic() < end_time:
            send_random_request(choices)
            time.sleep(0.15)

    clients = [threading.Thread(target=run_client, args=(OPTIONS.seed * 100 + index,), daemon=True) for index in range(6)]
    for client in clients:
        client.start()
    damaged_ids = set()
    while time.monotonic() < end_time:
        node, fault = generator.choice(nodes), generator.choice(OPTIONS.faults.split(","))
        paths = [path for path in node.store_directory.glob("attachments/*.*") if path.stem not in damaged_ids and path.suffix in (".pinned", ".cached")]
        if fault == "kill":
            node.kill_process()
            node.start_process()
        elif fault == "pause":
            node.pause_process()
            time.sleep(generator.uniform(1, 7))
            node.resume_process()
        elif fault == "partition":
            node.host.add_filter("input", "iifname wan0 drop")
            time.sleep(generator.uniform(1, 7))
            node.host.clear_filters()
        elif fault == "fill":
            (volumes[node] / "filler").unlink(missing_ok=True)
            with (volumes[node] / "filler").open("wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, max(1, shutil.disk_usage(volumes[node]).free - generator.choice([6, 9, 14]) * MIB))
        elif paths:
            for path in generator.sample(paths, min(4, len(paths))):
                damaged_ids.add(path.stem)
                try:
                    if fault == "remove":
                        path.unlink()
                    elif fault == "truncate":
                        os.truncate(path, path.stat().st_size // 2)
                    else:
                        with path.open("r+b") as file:
                            os.pwrite(file.fileno(), b"damage", generator.randrange(max(1, path.stat().st_size - 6)))
                except FileNotFoundError:
                    pass
        time.sleep(1.5)
    for client in clients:
        client.join()
    for volume in volumes.values():
        (volume / "filler").unlink(missing_ok=True)

    if not poll_condition(lambda: not any(node.get_status()["attachments"]["unsavedCount"] for node in nodes), RECOVERY_TIMEOUT_S):
        violations.append(f"unsaved attachments: {[node.get_status()['attachments'] for node in nodes]}")
    for attachment in attachments:
        if not attachment.is_cancelled:
            for node in generator.sample(nodes, 2):
                result = fetch_attachment(node, attachment.reference, attachment.content, 8_000)
                if result != "ok":
                    violations.append(f"{node.name}: the last get has returned {result}; {get_attachment_status(attachment.author, attachment.reference)}")
    time.sleep(4)
    for node in nodes:
        paths = list(node.store_directory.glob("attachments/*"))
        cache_bytes = sum(min(path.stat().st_blocks * 512, path.stat().st_size) for path in paths if path.suffix in (".cached", ".partial"))
        print(f"{node.name}: {dict(Counter(path.suffix for path in paths))}, {cache_bytes} cached bytes, {node.get_status()['attachments']}")
        violations += [f"{node.name}: {line}" for line in node.log_path.read_text().splitlines() if line.startswith("java.")]
    print(sorted(reply_counts.items(), key=str))
    require_promise(not violations, str(Counter(violations).most_common(12)))
    return f"{sum(reply_counts.values())} requests on {len(attachments)} attachments"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

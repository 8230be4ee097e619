"""A permanently unreadable sector in one file of a node. Requires storage_support.py and gcc."""

from __future__ import annotations

import json
import os
import subprocess
import time
import uuid
from pathlib import Path

from audit_client import get_channel_path
from netlab import Lab, LabNode

SECTOR_BYTES = 4096


def add_bad_sector(lab: Lab, node: LabNode, path: Path, offset: int) -> None:
    """Makes the sector with offset of path unreadable for the next processes of node."""
    library_path = lab.directory / "bad_sector.so"
    source_path = Path(__file__).with_name("bad_sector.c")
    subprocess.run(["gcc", "-shared", "-fPIC", "-O1", "-w", "-o", library_path, source_path, "-ldl"], check=True)
    os.link(path, lab.directory / f"bad-sector-{uuid.uuid4().hex}")  # Prevents the reuse of the inode.
    status = path.stat()
    start_offset = offset - offset % SECTOR_BYTES
    variables = dict(argument.split("=", 1) for argument in node.command_prefix[1:])  # Those of set_clock_offset.
    variables["LD_PRELOAD"] = f"{library_path} {variables.get('LD_PRELOAD', '')}".strip()
    variables["BAD_SECTOR"] = f"{status.st_dev} {status.st_ino} {start_offset} {start_offset + SECTOR_BYTES}"
    node.command_prefix = ["env", *(f"{name}={value}" for name, value in variables.items())]


def try_post(node: LabNode, channel: str, text: str, key: str = "") -> str:
    """Posts text once, and returns the post's state, or the HTTP status and the error code."""
    headers = {**node.get_authorization_header(), **({"Idempotency-Key": key} if key else {})}
    response = node.send_request("POST", f"{get_channel_path(channel)}/messages?timeout_ms=5000", text.encode(), headers)
    reply = json.loads(response.body)
    return reply["state"] if response.status < 300 else f"{response.status} {reply['code']}"


def post_until_saved(node: LabNode, channel: str, timeout_s: float, has_key: bool = False) -> list[str]:
    """Posts a new text every 2 s until one is saved or timeout_s has passed. Returns the result of each attempt."""
    deadline = time.monotonic() + timeout_s
    results: list[str] = []
    while True:
        text = uuid.uuid4().hex
        results.append(try_post(node, channel, text, text if has_key else ""))
        if results[-1] == "saved" or time.monotonic() >= deadline:
            return results
        time.sleep(2)

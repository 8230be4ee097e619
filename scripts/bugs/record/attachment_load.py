"""The feature attachments and the fault damage_chunk of run_load.py."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import json
import random
import zlib
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote

from attachment_checks import create_content

MEAN_PUT_INTERVAL_S = 1.5  # Over all nodes.
MAX_SIZE = 1_500_000
FINAL_TIMEOUT_MS = 30_000
SAVE_TIMEOUT_S = 60

Node = Any  # A netlab.LabNode with the attributes that run_load.py adds.


@dataclass
class Attachment:
    reference: str
    size: int
    author: Node
    disk: str
    holders: set[str] = field(default_factory=set)


class AttachmentLoad:
    """Each attachment has another size, which determines its content and identifies it in the record."""

    def __init__(self, run: Any) -> None:
        """run is the LoadRun."""
        self._run = run
        self._attachments: list[Attachment] = []
        self._sizes: set[int] = set()

    def run_writer(self, node: Node) -> None:
        generator = self._run.create_random("attachment_writer", node.name)
        node_count, node_index = len(self._run.nodes), self._run.nodes.index(node)
        while not self._run.posting_stopped.wait(generator.expovariate(1 / MEAN_PUT_INTERVAL_S / node_count)):
            first_size = int(MAX_SIZE ** generator.uniform(0.4, 1)) // node_count * node_count + node_index
            size = next(size for size in itertools.count(first_size, node_count) if size not in self._sizes)
            self._sizes.add(size)
            if channels := sorted(node.followed):
                self._put_attachment(node, generator.choice(channels), size, generator.choice(("stored", "saved")))

    def run_reader(self, node: Node) -> None:
        generator = self._run.create_random("attachment_reader", node.name)
        while not self._run.posting_stopped.wait(generator.uniform(0.5, 4)):
            if not self._attachments:
                continue
            attachment = generator.choice(self._attachments[-generator.choice((3, 1000)) :])
            offset = generator.choice((0, 0, generator.randrange(attachment.size)))
            end = generator.randint(offset + 1, attachment.size) if offset else attachment.size
            self._get_attachment(node, attachment, generator.choice((500, 3000)), "load", offset, end)
            if generator.random() < 0.3 and (attachment.author is not node or generator.random() < 0.5):
                self._run.send_request(node, "attachment_delete", "DELETE", f"/v1/attachments/{attachment.reference}", size=attachment.size)

    def run_poller(self, node: Node) -> None:
        generator = self._run.create_random("attachment_poller", node.name)
        while not self._run.stopped.wait(1):
            related = [attachment for attachment in self._attachments if attachment.author is node or node.id in attachment.holders]
            for attachment in [*self._list_unsaved(node), *related[-2:], *generator.sample(related, min(2, len(related)))]:
                self._poll_status(node, attachment)

    def damage_chunks(self, node: Node, generator: random.Random) -> None:
        """Overwrites 16 bytes in each of up to five files. The event precedes the damage."""
        paths = sorted((node.store_directory / "attachments").glob("*"))
        for path in generator.sample(paths, min(5, len(paths))):
            sizes = [int(part) for part in path.name.split("-") if part.isdigit() and int(part) in self._sizes]
            for size in sizes:
                self._run.record_event("attachment_damage", node=node.name, disk=node.disk, size=size, file=path.name)
                with contextlib.suppress(OSError), path.open("r+b") as file:  # The node may have renamed it, or the disk may be full.
                    file.seek(generator.randrange(size))
                    file.write(generator.randbytes(16))

    def wait_until_saved(self) -> None:
        for _ in range(SAVE_TIMEOUT_S):
            if not any(map(self._list_unsaved, self._run.nodes)) or self._run.stopped.wait(1):
                return

    def read_own_copies(self, node: Node) -> None:
        """Reads what node has put or holds. All nodes are offline."""
        for attachment in self._attachments:
            if attachment.author is node or node.id in attachment.holders:
                self._poll_status(node, attachment, is_final=True)
                self._get_attachment(node, attachment, 1, "offline")

    def fetch_attachments(self, node: Node) -> None:
        """Reads a share of the attachments, so that each is fetched by a device that is neither its author nor a holder."""
        for index, attachment in enumerate(self._attachments):
            readers = [other for other in self._run.nodes if other is not attachment.author and other.id not in attachment.holders] or self._run.nodes
            if attachment.holders and readers[index % len(readers)] is node:
                self._run.send_request(node, "attachment_delete", "DELETE", f"/v1/attachments/{attachment.reference}", size=attachment.size)
                for timeout_ms in (2000, FINAL_TIMEOUT_MS) if self._may_have_copy(attachment) else (500,):
                    if self._get_attachment(node, attachment, timeout_ms, "final"):
                        break

    def _may_have_copy(self, attachment: Attachment) -> bool:
        """Only selects the timeout: the checker decides whether the attachment is owed."""
        statuses = [self._poll_status(node, attachment) for node in self._run.nodes]
        return any(status.get("storedBytes") == attachment.size for status in statuses)

    def _list_unsaved(self, node: Node) -> list[Attachment]:
        return [attachment for attachment in self._attachments if attachment.disk == node.disk and not attachment.holders]

    def _put_attachment(self, node: Node, channel: str, size: int, wait: str) -> None:
        path, disk = f"/v1/channels/{quote(channel, safe='')}/attachments?wait={wait}&timeout_ms=3000", node.disk
        status, reply = self._run.send_request(node, "attachment_put", "POST", path, create_content(size), channel=channel, size=size)
        if status in (200, 202):
            self._attachments.append(Attachment(reply["reference"], size, node, disk, set(reply["holders"])))

    def _poll_status(self, node: Node, attachment: Attachment, is_final: bool = False) -> dict[str, Any]:
        path = f"/v1/attachments/{attachment.reference}/status"
        status, reply = self._run.send_request(node, "attachment_status", "GET", path, size=attachment.size, is_final=is_final)
        if status != 200:
            return {}
        attachment.holders.update(reply.get("holders") or ())
        if node is attachment.author and not reply.get("state"):
            attachment.disk = ""  # It is deleted, so nothing waits for its saving.
        return dict(reply)

    def _get_attachment(self, node: Node, attachment: Attachment, timeout_ms: int, purpose: str, offset: int = 0, end: int = 0) -> bool:
        """Records the length and the CRC-32 of the received bytes, also of an aborted response. Returns whether it has all."""
        start, end = self._run.get_time(), end or attachment.size
        headers = {**node.get_authorization_header(), **({"Range": f"bytes={offset}-{end - 1}"} if offset else {})}
        try:
            connection = self._run.open_connection(node)
        except OSError:
            return False
        disk, status, reply, body = node.disk, None, None, b""
        try:
            connection.request("GET", f"/v1/attachments/{attachment.reference}?timeout_ms={timeout_ms}", headers=headers)
            response = connection.getresponse()
            if response.status >= 400:
                reply = json.loads(response.read())
            status = response.status
            while data := response.read1(1 << 18):
                body += data
        except (OSError, http.client.HTTPException, ValueError) as error:
            reply = reply or {"error": repr(error)}
        finally:
            connection.close()
        self._run.record_event(
            "attachment_get", node=node.name, disk=disk, start=start, status=status, reply=reply, retry_after=None, size=attachment.size,
            purpose=purpose, offset=offset, end=end, received_count=len(body), crc=zlib.crc32(body),
        )
        return status in (200, 206) and len(body) == end - offset

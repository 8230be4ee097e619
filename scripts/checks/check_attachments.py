#!/usr/bin/env python3
"""Puts and gets attachments on real nodes during kills, power losses, partitions, damaged chunks and full disks.

It checks that no response has a wrong byte, that each holder of a saved attachment has it after a power loss of all nodes, and that one
holder is enough for a new device. Needs root, iproute2, nftables and mkfs.ext4, and the launcher's path in BALTIC.
"""

from __future__ import annotations

import argparse
import collections
import contextlib
import http.client
import json
import random
import sys
import threading
import time
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

SCRIPTS = Path(__file__).resolve().parents[1]
sys.path += [str(SCRIPTS / "harness"), str(SCRIPTS / "bugs" / "record")]

from cluster import LOOPBACK_HOST, map_concurrently, require_condition, wait_for_condition  # noqa: E402
from fault_support import Ext4Volume, enter_private_mount_namespace  # noqa: E402
from netlab import CHANNEL, Lab, LabNode, run_case, start_all, start_connected  # noqa: E402

NODE_COUNT = 7
VOLUME_MIB = 400
MAX_CONTENT_BYTES = 4_000_000
CIPHERTEXT_BYTES = 32_768 + 16
MARKER = b"plaintext marker"
FAULTS = ("kill", "power_loss", "partition", "damage", "full_disk")


@dataclass
class Attachment:
    reference: str
    author: LabNode
    content: bytes
    holders: list[str] = field(default_factory=list)


class Load:
    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab = lab
        self.seed = seed
        # Two nodes follow no channel, and so hold attachments only.
        self.nodes = [lab.add_contact(f"contact{index}") for index in range(2)]
        self.nodes += [lab.add_private_node(f"phone{index}", channels=[CHANNEL] * (index >= 2)) for index in range(NODE_COUNT - 2)]
        self.volumes = {node.name: Ext4Volume(node, VOLUME_MIB) for node in self.nodes}
        self.attachments: list[Attachment] = []
        self.violations: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.damaged_files: set[tuple[str, int]] = set()
        self.stopped = threading.Event()

    def send_request(self, node: LabNode, method: str, path: str, body: bytes | None = None, range_text: str = "") -> tuple[int, bytes, bool]:
        """Returns the status or 0, the received body, and whether that is complete."""
        status = 0
        with node.host.enter_namespace(), contextlib.closing(http.client.HTTPConnection(LOOPBACK_HOST, node.http_port, timeout=90)) as connection:
            try:
                connection.request(method, path, body, {**node.get_authorization_header(), **({"Range": range_text} if range_text else {})})
                response = connection.getresponse()
                status = response.status
                return status, response.read(), True
            except http.client.IncompleteRead as error:
                return status, error.partial, False
            except (OSError, http.client.HTTPException):
                return 0, b"", False

    def put_attachment(self, generator: random.Random) -> None:
        author = generator.choice([node for node in self.nodes if node.channels])
        content = MARKER + generator.randbytes(int(MAX_CONTENT_BYTES ** generator.uniform(0.6, 1)))
        status, body, is_complete = self.send_request(author, "POST", f"/v1/channels/{CHANNEL}/attachments?timeout_ms=2000", content)
        self.counts[f"put {status}"] += 1
        if status in (200, 202) and is_complete:
            reply = json.loads(body)
            self.attachments.append(Attachment(reply["reference"], author, content, reply["holders"]))

    def get_attachment(self, node: LabNode, attachment: Attachment, offset: int, timeout_ms: int) -> bool:
        path = f"/v1/attachments/{attachment.reference}?timeout_ms={timeout_ms}"
        status, body, is_complete = self.send_request(node, "GET", path, range_text=f"bytes={offset}-" if offset else "")
        self.counts[f"get {status}{'' if is_complete else ' incomplete'}"] += 1
        expected = attachment.content[offset:]
        if status in (200, 206) and body != (expected if is_complete else expected[: len(body)]):
            self.violations.append(f"corrupt: {node.name} returned wrong bytes of {attachment.reference}")
        return status in (200, 206) and is_complete

    def run_client(self, index: int) -> None:
        generator = random.Random(f"{self.seed} client {index}")
        while not self.stopped.wait(generator.uniform(0.1, 0.6)):
            if index < 2:
                self.put_attachment(generator)
            elif self.attachments:
                attachment = generator.choice(self.attachments[-generator.choice([5, 1000]) :])
                offset = generator.choice([0, 0, generator.randrange(len(attachment.content))])
                self.get_attachment(generator.choice(self.nodes), attachment, offset, 3000)

    def cut_power(self, nodes: list[LabNode]) -> None:
        for node in nodes:
            node.kill_process()
        for node in nodes:
            self.volumes[node.name].cut_power(commits_journal=False)

    def damage_chunks(self, node: LabNode, generator: random.Random) -> None:
        """No two nodes lose the same chunk, so a saved attachment keeps an intact copy of each."""
        position = self.nodes.index(node) * CIPHERTEXT_BYTES
        for path in list((node.store_directory / "attachments").glob("*-*")):
            size = int(path.name.split("-")[1])
            if size > position and generator.random() < 0.3:
                self.damaged_files.add((node.name, size))
                with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                    file.seek(position)
                    file.write(b"damaged!")

    def inject_fault(self, fault: str, generator: random.Random) -> None:
        nodes = generator.sample(self.nodes, generator.randint(1, 3))
        duration_s = generator.uniform(1, 8)
        self.counts[fault] += 1
        if fault in ("kill", "power_loss"):
            if fault == "power_loss":
                self.cut_power(nodes)
            map_concurrently(LabNode.kill_process, nodes)
            time.sleep(duration_s / 2)
            start_all(nodes)
        elif fault == "partition":
            addresses = ", ".join(getattr(node, "router", node.host).address for node in nodes)
            for near, far in (("saddr", "daddr"), ("daddr", "saddr")):
                self.lab.core.add_filter("forward", f"ip {near} {{ {addresses} }} ip {far} != {{ {addresses} }} drop")
            time.sleep(duration_s)
            self.lab.core.clear_filters()
        elif fault == "damage":
            for node in nodes:
                self.damage_chunks(node, generator)
        else:
            filler = self.volumes[nodes[0].name].mount_point / "filler"
            with contextlib.suppress(OSError), filler.open("wb", buffering=0) as file:
                while True:
                    file.write(bytes(1 << 20))
            time.sleep(duration_s)
            filler.unlink(missing_ok=True)

    def run_load(self, duration_s: float) -> None:
        start_connected(self.nodes)
        clients = [threading.Thread(target=self.run_client, args=(index,), daemon=True) for index in range(5)]
        for client in clients:
            client.start()
        generator, end_time = random.Random(self.seed), time.monotonic() + duration_s
        while time.monotonic() < end_time:
            for fault in generator.sample(FAULTS, len(FAULTS)):
                time.sleep(generator.uniform(0, 2))
                self.inject_fault(fault, generator)
        self.stopped.set()
        for client in clients:
            client.join()

    def read_status(self, node: LabNode, attachment: Attachment) -> dict[str, Any]:
        return dict(json.loads(node.call_api("GET", f"/v1/attachments/{attachment.reference}/status").body))

    def is_saved(self, attachment: Attachment) -> bool:
        attachment.holders = attachment.holders or self.read_status(attachment.author, attachment)["holders"]
        return bool(attachment.holders)

    def is_damaged(self, node: LabNode, attachment: Attachment) -> bool:
        return (node.name, len(attachment.content)) in self.damaged_files

    def check_holders(self) -> None:
        """Requires that each stored attachment becomes saved, and then that its holders' copies survive a power loss."""
        for attachment in self.attachments:
            if not self.is_damaged(attachment.author, attachment):
                wait_for_condition(partial(self.is_saved, attachment), f"{attachment.reference} of {attachment.author.name} is saved", 120)
        self.cut_power(self.nodes)
        for node in self.nodes:
            paths = list((node.store_directory / "attachments").glob("*"))
            require_condition(not any(MARKER in path.read_bytes() for path in paths), f"{node.name} has plaintext")
            node.start_process(offline=True)
            for attachment in self.attachments:
                if node.id in attachment.holders and not self.is_damaged(node, attachment):
                    require_condition(self.get_attachment(node, attachment, 0, 0), f"lost: {node.name} lacks {attachment.reference}")
                    self.counts["checked copies"] += 1
            node.kill_process()

    def check_survivor(self) -> None:
        """Erases all disks but that of one holder that follows no channel."""
        survivor = max((node for node in self.nodes if not node.channels), key=lambda node: sum(node.id in each.holders for each in self.attachments))
        reader = self.nodes[-1]
        for node in (self.nodes[0], reader):
            node.erase_store()
        start_all([self.nodes[0], survivor, reader])
        for attachment in self.attachments:
            if survivor.id in attachment.holders and not self.is_damaged(survivor, attachment):
                require_condition(self.get_attachment(reader, attachment, 0, 60_000), f"lost: {survivor.name} does not supply {attachment.reference}")
                self.counts["fetched from one holder"] += 1


def run_scenario(lab: Lab, seed: int, duration_s: float) -> str:
    load = Load(lab, seed)
    try:
        load.run_load(duration_s)
        load.check_holders()
        load.check_survivor()
    finally:
        map_concurrently(LabNode.kill_process, load.nodes)
        for volume in load.volumes.values():
            volume.close()
        print(dict(sorted(load.counts.items())))
    require_condition(not load.violations, "; ".join(load.violations))
    saved_count = sum(bool(attachment.holders) for attachment in load.attachments)
    return f"{saved_count} of {len(load.attachments)} attachments are saved, and none is lost or wrong"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=60)
    arguments = parser.parse_args()
    enter_private_mount_namespace()
    return run_case(partial(run_scenario, seed=arguments.seed, duration_s=arguments.duration_s))


if __name__ == "__main__":
    sys.exit(main())

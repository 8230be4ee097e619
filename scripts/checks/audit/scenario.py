"""One run: directed and random faults, a period without faults, then the loss of all disks but one."""

from __future__ import annotations

import random
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from .clients import ChannelClient, follow_device_stream, read_snapshot, sample_load, sample_status, send_request
from .directed_faults import damage_own_log, remove_backlog_sources
from .network import drop_random_packets, partition_network
from .nodes import CONFIGS, CONTACTS, Node
from .record import Recorder
from .suspension import enable_suspension, suspend_node

FAULT_START_S = 5
FAULT_END_S = 110
# Longer than the 30 s of isolation, and the 60 s of catch-up, that the promises allow.
OUTAGE_DURATION_S = 38
RECOVERY_DURATION_S = 64
# The time before the loss of the other disks at which the survivor is selected.
HANDOVER_DURATION_S = 45
NODE_FAULT_KINDS = [
    "kill",
    "kill_and_start_offline",
    "truncate_indexes",
    "pause",
    "disconnect",
    "empty_disk",
    "old_disk",
    "corrupt_disk",
    "full_disk",
    "start_on_full_disk",
    "unfollow",
    "suspend",
]
FAULT_COUNT_PER_KIND = 3
# Applies to all packets between nodes during the random faults, if the seed is divisible by 3.
LOSS_PERCENT = 3


@dataclass(frozen=True)
class Fault:
    kind: str
    node_index: int
    start_time: float
    duration_s: float

    def conflicts_with(self, other: Fault) -> bool:
        return (
            self.node_index == other.node_index
            and self.start_time < other.start_time + other.duration_s + 1
            and other.start_time < self.start_time + self.duration_s + 1
        )


def draw_start_time(generator: random.Random, duration_s: float) -> float:
    return round(generator.uniform(FAULT_START_S, FAULT_END_S - duration_s), 2)


def draw_faults(generator: random.Random) -> list[Fault]:
    """Returns the outage of all contacts and the faults of single nodes."""
    outage_time = draw_start_time(generator, OUTAGE_DURATION_S)
    faults = [Fault("kill", contact.index, outage_time, OUTAGE_DURATION_S) for contact in CONTACTS]
    for kind in NODE_FAULT_KINDS * FAULT_COUNT_PER_KIND:
        while True:
            config = generator.choice(CONFIGS)
            duration_s = generator.choice([0.5, 3, 4.5, 6, 12, 20])
            fault = Fault(kind, config.index, draw_start_time(generator, duration_s), duration_s)
            if (config.channels or kind != "unfollow") and not any(map(fault.conflicts_with, faults)):
                faults.append(fault)
                break
    return sorted(faults, key=lambda fault: fault.start_time)


def read_snapshots(node: Node, purpose: str) -> None:
    for channel in node.config.channels:
        if channel != node.state.unfollowed_channel:
            read_snapshot(node, channel, purpose)


def start_offline_and_read(node: Node) -> None:
    """Reads what the disk alone holds, before any peer can supply a message again."""
    node.start_process(offline=True)
    node.send_command("GET", "/healthz")
    read_snapshots(node, "offline")


def connect_node(node: Node) -> None:
    node.update_state(connected=True)
    node.send_command("POST", "/v1/connect")


def truncate_indexes(node: Node, generator: random.Random) -> None:
    """Cuts every index of a stopped node, as a power loss can.

    The intact logs are cut and read first, because a new generation would allow their offsets to change too.
    """
    node.truncate_intact_log_indexes(generator)
    if node.has_damaged_log():
        start_offline_and_read(node)
        node.kill_process()
        node.truncate_damaged_log_indexes(generator)


def inject_fault(node: Node, fault: Fault, generator: random.Random) -> None:
    wait_for_end = partial(time.sleep, fault.duration_s)
    match fault.kind:
        case "pause":
            with node.pause_process():
                wait_for_end()
        case "suspend":
            suspend_node(node, fault.duration_s)
        case "disconnect":
            node.update_state(connected=False)
            node.send_command("POST", "/v1/disconnect")
            wait_for_end()
            node.update_state(connected=True)
            node.send_command("POST", "/v1/connect")
        case "unfollow":
            channel = generator.choice(node.config.channels)
            node.unfollow_channel(channel)
            wait_for_end()
            node.send_command("PUT", f"/v1/channels/{channel}")
            node.update_state(unfollowed_channel=None)
        case "full_disk" | "start_on_full_disk":
            node.send_command("GET", "/healthz")
            with node.fill_disk():
                if fault.kind == "start_on_full_disk":
                    node.kill_process()
                    node.start_process()
                wait_for_end()
        case "old_disk":
            node.back_up_store()
            wait_for_end()
            node.kill_process()
            node.restore_store()
            node.start_process()
        case _:
            node.kill_process()
            end_time = node.recorder.get_time() + fault.duration_s
            if fault.kind == "empty_disk":
                node.delete_store()
            elif fault.kind == "corrupt_disk":
                node.corrupt_store(generator)
            elif fault.kind == "truncate_indexes":
                truncate_indexes(node, generator)
            node.recorder.sleep_until(end_time)
            if fault.kind in ("kill_and_start_offline", "truncate_indexes"):
                start_offline_and_read(node)
                connect_node(node)
            else:
                node.start_process()


def run_concurrently(tasks: list[Callable[[], None]]) -> None:
    with ThreadPoolExecutor(len(tasks)) as executor:
        for future in [executor.submit(task) for task in tasks]:
            future.result()


class Scenario:
    def __init__(self, seed: int, launcher: Path, output_directory: Path, recorder: Recorder) -> None:
        self._seed = seed
        self._launcher = launcher
        self._authority_directory = output_directory / "authority"
        self._recorder = recorder
        self._generator = random.Random(seed)
        self._stop_event = threading.Event()
        self._nodes = [Node(config, launcher, output_directory, recorder) for config in CONFIGS]
        self._nodes_by_id: dict[str, Node] = {}
        self._clients = {
            (node.index, channel): ChannelClient(node, channel, seed, self._stop_event)
            for node in self._nodes
            for channel in node.config.channels
        }

    def run_scenario(self) -> None:
        threading.excepthook = self._record_client_error
        try:
            self._start_nodes()
            self._start_clients()
            damage_own_log(self._nodes, self._generator)
            with drop_random_packets(0 if self._seed % 3 else LOSS_PERCENT):
                self._inject_faults()
            remove_backlog_sources(self._nodes, self._generator)
            survivor_delay_s = self._generator.choice([0, 10, 10])
            time.sleep(RECOVERY_DURATION_S - HANDOVER_DURATION_S)
            survivor, channel = self._select_survivor()
            time.sleep(HANDOVER_DURATION_S)
            self._read_checkpoint()
            self._keep_one_disk(survivor, channel, survivor_delay_s)
            time.sleep(RECOVERY_DURATION_S)
            self._read_checkpoint()
            self._recorder.add_event("end")
        finally:
            self._stop_event.set()
            for node in self._nodes:
                node.kill_process()

    def _record_client_error(self, arguments: threading.ExceptHookArgs) -> None:
        """A client that has stopped would otherwise leave its checks without input."""
        self._recorder.add_event("client_error", traceback="".join(traceback.format_exception(arguments.exc_value)))

    def _start_nodes(self) -> None:
        subprocess.run(
            [self._launcher, "deployment", "create", self._authority_directory], check=True, stdout=subprocess.DEVNULL
        )
        run_concurrently([partial(node.enroll_device, self._authority_directory) for node in self._nodes])
        enable_suspension(self._nodes, self._authority_directory.parent)
        for node in self._nodes:
            node.start_process()
        for node in self._nodes:
            node.send_command("GET", "/healthz")
            member_id = send_request(node, "GET", "/v1/status")["body"]["id"]
            self._nodes_by_id[member_id] = node
            self._recorder.add_event("member", id=member_id, seed=self._seed, **asdict(node.config))

    def _start_clients(self) -> None:
        tasks: list[Callable[[], None]] = [partial(sample_load, self._recorder, self._stop_event)]
        tasks += [partial(sample_status, node, self._stop_event) for node in self._nodes]
        tasks += [partial(follow_device_stream, node, self._stop_event) for node in self._nodes]
        for client in self._clients.values():
            tasks += [client.post_messages, client.poll_unsaved_posts, client.read_messages]
        for task in tasks:
            threading.Thread(target=task, daemon=True).start()

    def _inject_faults(self) -> None:
        base_time = self._recorder.get_time()
        faults = draw_faults(self._generator)
        partition_time = draw_start_time(self._generator, OUTAGE_DURATION_S)
        side = sorted(self._generator.sample(range(len(CONFIGS)), self._generator.randint(4, 7)))

        def inject_node_faults(node: Node) -> None:
            for fault in faults:
                if fault.node_index == node.index:
                    self._recorder.sleep_until(base_time + fault.start_time)
                    self._recorder.add_event("fault", node=node.index, fault=fault.kind, duration_s=fault.duration_s)
                    inject_fault(node, fault, random.Random(f"{self._seed}/{fault}"))

        def inject_partition() -> None:
            self._recorder.sleep_until(base_time + partition_time)
            with partition_network(side, self._recorder):
                time.sleep(OUTAGE_DURATION_S)

        run_concurrently([inject_partition, *(partial(inject_node_faults, node) for node in self._nodes)])

    def _read_checkpoint(self) -> None:
        self._recorder.add_event("checkpoint")
        for node in self._nodes:
            read_snapshots(node, "checkpoint")

    def _select_survivor(self) -> tuple[Node, str]:
        """Returns a listed holder of a recent post, and that post's channel.

        With an odd seed it is a replica of the crew of two. With an even seed it is a follower of
        another channel, which unfollows it for good and has time to hand its messages over.
        """
        is_replica = self._seed % 2 == 1
        candidates = {
            (self._nodes_by_id[holder].index, channel)
            for (_, channel), client in self._clients.items()
            for holder in client.last_holders
            if (channel == "crew") == is_replica
            and (channel in self._nodes_by_id[holder].config.channels) != is_replica
        }
        node_index, channel = self._generator.choice(sorted(candidates))
        if not is_replica:
            self._nodes[node_index].unfollow_channel(channel)
        return self._nodes[node_index], channel

    def _keep_one_disk(self, survivor: Node, channel: str, survivor_delay_s: float) -> None:
        self._recorder.add_event("survivor", node=survivor.index, held_channel=channel)
        # With a seed that is divisible by 4, the survivor gets no restart that could prompt it to look for peers.
        keeps_running = self._seed % 4 == 0
        run_concurrently([node.kill_process for node in self._nodes if node is not survivor or not keeps_running])
        for node in self._nodes:
            if node is not survivor:
                node.delete_store()
                node.start_process()
        if not keeps_running:
            # With a delay, the authors reuse sequence numbers before the survivor returns.
            time.sleep(survivor_delay_s)
            start_offline_and_read(survivor)
            connect_node(survivor)

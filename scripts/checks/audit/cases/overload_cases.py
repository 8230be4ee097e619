"""Promises 4 and 5 when more devices join at once than the contacts admit."""

from __future__ import annotations

import contextlib
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from ..delivery_checks import CATCH_UP_LIMIT_S
from ..link_checks import PENDING_HANDSHAKE_LIMIT_S
from ..record import Event
from .fleet import LINK_LIMIT_S, CaseNode, Fleet, require_condition

# A contact admits a burst of 200 joins.
DEVICE_COUNT = 400
CHANNEL_COUNT = 20
OBSERVATION_S = 75


@contextlib.contextmanager
def start_library_nodes(fleet: Fleet, contacts: list[CaseNode]) -> Iterator[Callable[[str], list[Event]]]:
    """Yields a function that sends a line to JoinBurst.java, and returns the nodes' statuses."""
    library_directory = fleet.get_library_directory()
    command = ["java", "-Xmx4g", "-XX:TieredStopAtLevel=1", f"-Djava.library.path={library_directory / 'native'}"]
    command += ["-cp", str(library_directory / "baltic.jar"), str(Path(__file__).with_name("JoinBurst.java"))]
    command += [str(fleet.output_directory / name) for name in ("authority", "data")]
    command += [str(DEVICE_COUNT), str(CHANNEL_COUNT), *(f"{node.config.address}:{node.udp_port}" for node in contacts)]
    with (
        (fleet.output_directory / "library.log").open("w") as log,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True) as process,
    ):

        def send_line(line: str) -> list[Event]:
            assert process.stdout is not None
            print(line, file=process.stdin, flush=True)
            return list(json.loads(process.stdout.readline()))

        try:
            yield send_line
        finally:
            process.kill()


def list_conditions(statuses: list[Event]) -> Iterator[tuple[str, str, int]]:
    """Yields the kind, the subject and the time limit of each condition that must not last."""
    peers_by_id = {status["id"]: set(status["peers"]) for status in statuses}
    component = {max(peers_by_id, key=lambda member_id: len(peers_by_id[member_id]))}
    frontier = list(component)
    for member_id in frontier:
        working_peers = {peer for peer in peers_by_id[member_id] if member_id in peers_by_id.get(peer, ())}
        frontier += working_peers - component
        component |= working_peers
    for status in statuses:
        member_id = status["id"]
        if member_id not in component:
            yield "isolation", member_id, LINK_LIMIT_S
        for peer in status["peers"]:
            if member_id not in peers_by_id.get(peer, ()):
                yield "one_sided_link", f"{member_id} to {peer}", LINK_LIMIT_S
        if status["pendingHandshakeCount"]:
            yield "pending_handshake", member_id, PENDING_HANDSHAKE_LIMIT_S
        if status.get("unsavedCount") or status.get("messageCount", DEVICE_COUNT) < DEVICE_COUNT // CHANNEL_COUNT:
            yield "incomplete", member_id, CATCH_UP_LIMIT_S


def check_join_burst(fleet: Fleet) -> str:
    """400 devices dial two contacts at once, and one contact dies midway. None starves, and nothing stays half done."""
    contact, killed_contact = [fleet.add_node(firewall="public", follows=False) for _ in range(2)]
    start_times: dict[tuple[str, str, int], float] = {}
    max_durations: dict[str, float] = {}
    with start_library_nodes(fleet, [contact, killed_contact]) as send_line:
        send_line("status")
        start_time = sample_time = time.monotonic()
        send_line("connect")
        time.sleep(fleet.generator.uniform(0.5, 2))
        killed_contact.kill_process()
        while sample_time < start_time + OBSERVATION_S:
            statuses = send_line("status")
            contact_status = contact.get_status()
            contact_status["peers"] = [link["peer"] for link in contact_status["links"]]
            # A new condition counts from the previous sample.
            start_times = {
                key: start_times.get(key, sample_time) for key in list_conditions([*statuses, contact_status])
            }
            sample_time = time.monotonic()
            for (kind, subject, limit_s), condition_time in start_times.items():
                duration_s = round(sample_time - condition_time, 1)
                max_durations[kind] = max(duration_s, max_durations.get(kind, 0))
                require_condition(duration_s <= limit_s, f"{kind} of {subject} for {duration_s} s")
            time.sleep(0.5)
    refusal_count = sum(status["refusalCount"] for status in statuses)
    join_refusal_count = contact_status["counters"]["joins_refused"]
    require_condition(refusal_count + join_refusal_count, "nothing was refused, so the case has tested no overload")
    return f"{join_refusal_count} joins and {refusal_count} offers refused; longest, in s: {max_durations}"

"""One run: an optional upgrade, then two phases of faults and changes, each followed by a period without faults."""

from __future__ import annotations

import random
import re
import subprocess
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import asdict
from functools import partial
from pathlib import Path

from ..cases.fleet import CaseNode, wait_until
from ..clients import sample_load, sample_status
from ..network import partition_network
from ..nodes import NodeConfig
from ..record import Recorder
from ..scenario import Fault, connect_node, inject_fault, run_concurrently
from ..suspension import enable_suspension
from .clients import DEVICE_STREAM, Application

LASTING_CHANNEL = "lasting"
EXPIRING_CHANNEL = "expiring"
RETENTION_DAYS = {LASTING_CHANNEL: 30, EXPIRING_CHANNEL: 1}
DAY_S = 86_400
CONTACT_COUNT = 2
ROLES = ["administrator", "removed", "added", "since", "pausing", "fast_clock", "absent", "revoked"]
PHASE_DURATION_S = 60
OLD_RELEASE_DURATION_S = 20
CLAIM_DELAY_S = 32
QUIET_DURATION_S = 64
PARTITION_DURATION_S = 20
# Long enough for a node to start and join, or for a statement to spread.
SETTLE_DURATION_S = 10
# A node prunes within this time of its start.
PRUNING_DELAY_S = 22
# With the absent or the revoked node, fewer copies fail in one phase than a saved post has.
FAULT_KINDS = ["empty_disk", "old_disk", "kill", "kill", "kill", "kill", "pause", "pause", "disconnect"] + ["suspend"] * 2

# The seconds into a phase, and what happens then.
Step = tuple[float, Callable[[], object]]


class FeatureScenario:
    def __init__(
        self, seed: int, launcher: Path, old_launcher: Path | None, output_directory: Path, recorder: Recorder
    ) -> None:
        self._seed = seed
        self._launcher = launcher
        self._first_launcher = old_launcher or launcher
        self._output_directory = output_directory
        self._recorder = recorder
        self._generator = random.Random(seed)
        self._stop_event = threading.Event()
        self._nodes: list[CaseNode] = []
        for index in range(CONTACT_COUNT + len(ROLES)):
            firewall = "public" if index < CONTACT_COUNT else self._generator.choice(["cone", "cone", "symmetric"])
            config = NodeConfig(index, "phone" if index > 5 else "laptop", firewall, (EXPIRING_CHANNEL,))
            self._nodes.append(CaseNode(config, self._first_launcher, output_directory, recorder))
        self._roles = dict(zip(ROLES, self._generator.sample(self._nodes[CONTACT_COUNT:], len(ROLES)), strict=True))
        self._applications: dict[CaseNode, Application] = {}
        self._private_channel = ""

    def run_scenario(self) -> None:
        threading.excepthook = lambda arguments: self._recorder.add_event(
            "client_error", traceback="".join(traceback.format_exception(arguments.exc_value))
        )
        try:
            self._start_nodes()
            has_private_channel = self._add_private_channel()
            self._start_applications()
            if self._first_launcher != self._launcher:
                self._upgrade_nodes(is_format_1=not has_private_channel)
            if not has_private_channel:
                self._add_private_channel()
            self._record_roles()
            self._run_first_phase()
            # The first pruning only closes the segment that the second deletes.
            self._skip_days(2)
            self._skip_days(4)
            self._run_second_phase()
            self._scan_files()
            self._recorder.add_event("end")
        finally:
            self._stop_event.set()
            for node in self._nodes:
                node.kill_process()

    def _run_command(self, *arguments: str) -> None:
        """Runs a command of the authority through the first contact, which has no fault."""
        options = [f"--deployment={self._output_directory / 'authority'}", f"--data={self._nodes[0].data_directory}"]
        subprocess.run([self._launcher, *arguments, *options], check=True, stdout=subprocess.DEVNULL)

    def _set_clock(self, node: CaseNode, day_count: int) -> None:
        """A running node reads the file again within a second."""
        offset_s = (day_count + (10 if node is self._roles["fast_clock"] else 0)) * DAY_S
        path = Path(node.environment["FAKETIME_TIMESTAMP_FILE"])
        path.with_suffix(".tmp").write_text(f"+{offset_s}\n")
        path.with_suffix(".tmp").replace(path)

    def _start_nodes(self) -> None:
        authority_directory = self._output_directory / "authority"
        command = [str(self._first_launcher), "deployment", "create", str(authority_directory)]
        subprocess.run(command, check=True, capture_output=True)
        run_concurrently([partial(node.enroll_device, authority_directory) for node in self._nodes])
        for node in self._nodes:
            node.contacts = [contact.config for contact in self._nodes[:CONTACT_COUNT]]
            node.environment |= {
                "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
                "FAKETIME_TIMESTAMP_FILE": str(self._output_directory / f"clock-{node.index}"),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
            self._set_clock(node, 0)
        enable_suspension([*self._nodes], self._output_directory)
        run_concurrently([node.restart_process for node in self._nodes])
        for node in self._nodes:
            node.member_id = node.get_status()["id"]
            self._applications[node] = Application(node, self._seed, self._stop_event)
            if node is self._roles["since"]:
                node.update_state(unfollowed_channel=LASTING_CHANNEL)
            else:
                node.send_command("PUT", f"/v1/channels/{LASTING_CHANNEL}")

    def _add_private_channel(self) -> bool:
        """Returns False if the nodes run release 0.1.0, which has neither private channels nor a device stream."""
        response = self._roles["administrator"].send_request("PUT", "/v1/private-channels/hr")
        if response["status"] == 404:
            return False
        channel = self._private_channel = response["body"]["channel"]
        members = [node for node in self._nodes if node not in (self._roles["added"], self._roles["revoked"])]
        for node in self._nodes:
            if node in members and node is not self._roles["administrator"]:
                self._set_member(node, True)
            node.send_command("PUT", f"/v1/channels/{channel}")

        def knows_membership(node: CaseNode) -> bool:
            roster = node.send_request("GET", f"/v1/channels/{channel}/members").get("body", {})
            return node.member_id in roster.get("members", [])

        wait_until(lambda: all(map(knows_membership, members)), CLAIM_DELAY_S, "each member has the roster")
        for application in self._applications.values():
            application.add_stream(channel)
            application.add_stream(DEVICE_STREAM)
        return True

    def _start_applications(self) -> None:
        threading.Thread(target=sample_load, args=(self._recorder, self._stop_event), daemon=True).start()
        for application in self._applications.values():
            application.add_stream(LASTING_CHANNEL)
            application.add_stream(EXPIRING_CHANNEL)
            threading.Thread(target=application.post_messages, daemon=True).start()

    def _upgrade_nodes(self, is_format_1: bool) -> None:
        """Stops or kills one node after the other under load. The readers keep their cursors."""
        time.sleep(OLD_RELEASE_DURATION_S)
        for node in self._generator.sample(self._nodes, len(self._nodes)):
            self._generator.choice([node.kill_process, node.stop_process])()
            self._recorder.add_event("upgrade", node=node.index, is_format_1=is_format_1)
            node.launcher = self._launcher
            node.restart_process()

    def _record_roles(self) -> None:
        self._recorder.add_event(
            "roles",
            roles={role: node.index for role, node in self._roles.items()},
            member_ids=[node.member_id for node in self._nodes],
            private_channel=self._private_channel,
        )
        for node in self._nodes:
            channels = self._applications[node].channels
            self._recorder.add_event("member", id=node.member_id, **asdict(node.config) | {"channels": channels})
            threading.Thread(target=sample_status, args=(node, self._stop_event), daemon=True).start()

    def _exclude_channel(self, channel: str, method: str, query: str = "") -> None:
        """Pauses or unfollows the channel on the pausing node."""
        self._roles["pausing"].update_state(unfollowed_channel=channel)
        self._roles["pausing"].send_command(method, f"/v1/channels/{channel}?{query}")

    def _include_channel(self, node: CaseNode, channel: str, query: str = "") -> None:
        node.send_command("PUT", f"/v1/channels/{channel}?{query}")
        node.update_state(unfollowed_channel=None)

    def _set_member(self, node: CaseNode, is_member: bool) -> None:
        path = f"/v1/channels/{self._private_channel}/members/{node.member_id}"
        self._recorder.add_event("roster_change", node=node.index, is_member=is_member)
        self._roles["administrator"].send_command("PUT" if is_member else "DELETE", path)

    def _follow_recent_history(self) -> None:
        age_s = 12
        self._recorder.add_event("since", since_time=self._recorder.get_time() - age_s)
        self._include_channel(self._roles["since"], LASTING_CHANNEL, f"since={int((time.time() - age_s) * 1000)}")

    def _extend_history(self) -> None:
        self._recorder.add_event("since_lowered")
        self._include_channel(self._roles["since"], LASTING_CHANNEL, "since=0")

    def _revoke_device(self) -> None:
        self._recorder.add_event("revocation", node=self._roles["revoked"].index)
        # Release 0.1.0 kept no roster of the devices that it enrolled.
        self._run_command("device", "revoke", "--force", self._roles["revoked"].member_id)

    def _run_phase(self, steps: list[Step]) -> None:
        """Runs the steps in order, beside a partition and the faults of single nodes."""
        base_time = self._recorder.get_time()
        candidates = [node for node in self._nodes[1:] if node is not self._roles["absent"]]
        faults: list[Fault] = []
        for kind in FAULT_KINDS:
            while True:
                duration_s = self._generator.choice([0.5, 3, 6, 12])
                start_time = self._generator.uniform(3, PHASE_DURATION_S - duration_s)
                fault = Fault(kind, self._generator.choice(candidates).index, start_time, duration_s)
                if not any(map(fault.conflicts_with, faults)):
                    faults.append(fault)
                    break
        side = sorted(self._generator.sample(range(1, len(self._nodes)), self._generator.randint(3, 5)))

        def inject_partition() -> None:
            with partition_network(side, self._recorder):
                time.sleep(PARTITION_DURATION_S)

        def inject_node_fault(fault: Fault) -> None:
            self._recorder.add_event("fault", node=fault.node_index, fault=fault.kind, duration_s=fault.duration_s)
            inject_fault(self._nodes[fault.node_index], fault, random.Random(self._seed))

        def run_steps(sequence: list[Step]) -> None:
            for start_time, action in sorted(sequence, key=lambda step: step[0]):
                self._recorder.sleep_until(base_time + start_time)
                action()

        partition_time = self._generator.uniform(3, PHASE_DURATION_S - PARTITION_DURATION_S)
        sequences: list[list[Step]] = [steps, [(partition_time, inject_partition)]]
        for node in candidates:
            node_faults = [fault for fault in faults if fault.node_index == node.index]
            sequences.append([(fault.start_time, partial(inject_node_fault, fault)) for fault in node_faults])
        run_concurrently([partial(run_steps, sequence) for sequence in sequences])

    def _run_quiet_period(self, excluded: CaseNode, change: Callable[[], None]) -> None:
        nodes = [node for node in self._nodes if node is not excluded]
        for node in nodes:
            wait_until(node.get_status, CLAIM_DELAY_S, f"node {node.index} responds")
        start_time = self._recorder.get_time()
        self._recorder.add_event("quiet", nodes=[node.index for node in nodes])
        change()
        for delay_s, purpose in [(CLAIM_DELAY_S, "claim"), (QUIET_DURATION_S, "deadline")]:
            self._recorder.sleep_until(start_time + delay_s)
            self._recorder.add_event(purpose)
            for node in nodes:
                for channel in self._applications[node].channels:
                    self._applications[node].read_history(channel, purpose)
        run_concurrently([self._applications[node].read_state for node in nodes])
        self._recorder.add_event("quiet_end")

    def _run_first_phase(self) -> None:
        pausing = self._roles["pausing"]
        self._run_phase(
            [
                (10, partial(self._exclude_channel, LASTING_CHANNEL, "PUT", "priority=paused")),
                (20, self._roles["absent"].kill_process),
                (25, partial(self._set_member, self._roles["added"], True)),
                (30, self._follow_recent_history),
                (45, partial(self._include_channel, pausing, LASTING_CHANNEL, "priority=normal")),
            ]
        )

        def sign_policies() -> None:
            for channel, day_count in RETENTION_DAYS.items():
                self._run_command("channel", "set-retention", channel, "--days", str(day_count))

        self._run_quiet_period(self._roles["absent"], sign_policies)

    def _skip_days(self, day_count: int) -> None:
        """Restarts the nodes with clocks that are day_count days after the start of the run."""
        running_nodes = [node for node in self._nodes if node.state.running]
        run_concurrently([self._generator.choice([node.kill_process, node.stop_process]) for node in running_nodes])
        self._recorder.add_event("days_pass")
        for node in self._nodes:
            self._set_clock(node, day_count)
            node.boot_clock_offset_s = day_count * DAY_S
        run_concurrently([node.restart_process for node in running_nodes])
        time.sleep(PRUNING_DELAY_S)

    def _run_second_phase(self) -> None:
        pausing = self._roles["pausing"]
        self._run_phase(
            [
                (5, partial(self._exclude_channel, EXPIRING_CHANNEL, "DELETE")),
                (20, partial(self._include_channel, pausing, EXPIRING_CHANNEL)),
                (25, self._revoke_device),
                (30, self._roles["absent"].start_process),
                (35, self._extend_history),
            ]
        )
        time.sleep(SETTLE_DURATION_S)
        self._recorder.add_event("clock_step")
        # Beyond the period of the lasting channel, which must lose nothing.
        for node in self._nodes:
            self._set_clock(node, 44)
        self._remove_member_unnoticed(self._roles["fast_clock"])
        self._run_quiet_period(self._roles["revoked"], lambda: None)

    def _remove_member_unnoticed(self, author: CaseNode) -> None:
        """The author posts offline, and then reconnects to peers that know of the removal."""
        author.update_state(connected=False)
        author.send_command("POST", "/v1/disconnect")
        self._set_member(self._roles["removed"], False)
        self._recorder.add_event("offline_posts_begin", node=author.index)
        time.sleep(SETTLE_DURATION_S)
        self._recorder.add_event("offline_posts_end")
        connect_node(author)

    def _scan_files(self) -> None:
        """Records the labels that each disk has as plaintext."""
        for node in self._nodes:
            node.kill_process()
        for node in self._nodes:
            labels: set[bytes] = set()
            for path in filter(Path.is_file, node.data_directory.rglob("*")):
                labels.update(re.findall(rb"(?:post|secret)#\d+-\d+(?= )", path.read_bytes()))
            self._recorder.add_event("files", node=node.index, labels=sorted(label.decode() for label in labels))

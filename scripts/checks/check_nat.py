#!/usr/bin/env python3
"""Checks NAT discovery, hole punching, relaying, rebinding and mDNS on real nodes behind Linux NATs.

Needs root, iproute2 and nftables. Everything runs in new network, mount and process namespaces,
so it reaches no real network and leaves nothing behind. Exits with 0 if every check passes, 1 if
one fails, and 77 if this machine cannot run the checks.
"""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))

from nat_network import UNSHARE, Host, NatType, Network, read_flows, run_in_namespace

LAUNCHER = str(Path(__file__).resolve().parents[2] / "baltic")
UDP_PORT = 7400
TIMEOUT_S = 60.0
PUNCH_TIMEOUT_S = 600.0  # An idle link is punched after 300 s, and a failure is retried.
MAX_PUNCH_ATTEMPT_COUNT = 3
PUNCH_PROBE_COUNT = 448
PUNCH_SOCKET_COUNT = 384
FIRST_MAPPED_PORT = 1024
POLL_INTERVAL_S = 0.5
EXIT_UNSUPPORTED = 77
PATH_NAMES = {True: "relayed", False: "direct", None: "direct or relayed"}

# Copies the mDNS packets of the interface with the address sys.argv[1] to the standard output.
MDNS_CAPTURE = """
import os, socket, sys
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
receiver.bind(("", 5353))
membership = socket.inet_aton("224.0.0.251") + socket.inet_aton(sys.argv[1])
receiver.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
while True:
    os.write(1, receiver.recv(9000))
"""

# No public member follows a channel, so the followers must link to each other.
NODES: list[tuple[str, NatType, list[str]]] = [
    ("contact1", "public", []),
    ("contact2", "public", []),
    ("cone1", "cone", ["direct", "mixed"]),
    ("cone2", "cone", ["direct"]),
    ("symmetric1", "symmetric", ["mixed", "relayed"]),
    ("symmetric2", "symmetric", ["relayed"]),
]


class CheckError(Exception):
    """The nodes did not reach the expected state."""


class Node:
    def __init__(self, host: Host, directory: Path) -> None:
        self.host = host
        self._data_option = f"--data={directory / host.name}"
        self.log_path = directory / f"{host.name}.log"
        device_class = "laptop" if host.nat_type == "public" else "phone"
        self.run_command(
            "device", "enroll", f"--deployment={directory / 'authority'}", f"--class={device_class}"
        )

    def start_process(self, contacts: list[Host], channels: list[str]) -> None:
        command = ["ip", "netns", "exec", self.host.name, LAUNCHER, "node", "run"]
        command += [self._data_option, f"--listen=0.0.0.0:{UDP_PORT}"]
        command += [f"--contact={contact.public_address}:{UDP_PORT}" for contact in contacts]
        command += [f"--follow={channel}" for channel in channels]
        with self.log_path.open("w") as log:
            subprocess.Popen(command, stdout=log, stderr=log)

    def run_command(self, *arguments: str) -> str:
        return run_in_namespace(self.host.name, LAUNCHER, *arguments, self._data_option)

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))

    def has_link(self, peer: Node, is_relayed: bool | None) -> bool:
        peer_id = peer.get_status()["id"]
        links = self.get_status()["links"]
        return any(link["peer"] == peer_id and is_relayed in (None, link["relayed"]) for link in links)


def wait_until(description: str, condition: Callable[[], bool], timeout_s: float = TIMEOUT_S) -> None:
    start_time = time.monotonic()
    last_error = ""
    while time.monotonic() - start_time < timeout_s:
        try:
            if condition():
                print(f"ok: {description} ({time.monotonic() - start_time:.1f} s)", flush=True)
                return
        except subprocess.CalledProcessError as error:
            last_error = f"; last error: {error.stderr.strip()}"
        time.sleep(POLL_INTERVAL_S)
    raise CheckError(f"timeout after {timeout_s:g} s: {description}{last_error}")


def check_nat_type(node: Node) -> None:
    expected = node.host.nat_type
    wait_until(
        f"{node.host.name} discovers that it is {expected}",
        lambda: str(node.get_status()["natType"]) == expected,
    )


def check_link(author: Node, reader: Node, channel: str, is_relayed: bool | None) -> None:
    """Posts first: a message can only arrive over links that work now."""
    names = f"{author.host.name} and {reader.host.name}"
    text = f"message-{time.monotonic_ns()}"
    author.run_command("post", channel, text, f"--timeout-ms={TIMEOUT_S * 1000:.0f}")
    wait_until(f"a saved message passes between {names}", lambda: text in reader.run_command("tail", channel))
    wait_until(
        f"{names} have a {PATH_NAMES[is_relayed]} link",
        lambda: author.has_link(reader, is_relayed) and reader.has_link(author, is_relayed),
    )


def check_links(nodes: dict[str, Node]) -> None:
    check_link(nodes["cone1"], nodes["cone2"], "direct", is_relayed=False)
    check_link(nodes["cone1"], nodes["symmetric1"], "mixed", is_relayed=None)
    check_link(nodes["symmetric1"], nodes["symmetric2"], "relayed", is_relayed=True)


def check_punch(cone: Node, symmetric: Node, attempt_count: int = MAX_PUNCH_ATTEMPT_COUNT) -> None:
    """Requires a direct path. The timeout restarts if the symmetric NAT has mapped no socket of a complete punch to a probed port.

    The kernel selects those ports at random, so 7% of correct punches have no match.
    """
    matched_ports: set[int] = set()
    has_complete_punch = False

    def sample_punch() -> bool:
        """Records the NATs' recent flows, and returns whether the link is direct."""
        nonlocal has_complete_punch
        probes, mappings = read_flows(cone.host, symmetric.host), read_flows(symmetric.host, cone.host)
        probed_ports = {port for cone_port, port in probes if cone_port == UDP_PORT and port >= FIRST_MAPPED_PORT}
        mapped_ports = {port for port, cone_port in mappings if cone_port == UDP_PORT}
        matched_ports.update(probed_ports & mapped_ports)
        has_complete_punch |= len(probed_ports) >= PUNCH_PROBE_COUNT and len(mapped_ports) >= PUNCH_SOCKET_COUNT
        return cone.has_link(symmetric, is_relayed=False)

    description = f"the link of {cone.host.name} and {symmetric.host.name} moves to a direct path"
    try:
        wait_until(description, sample_punch, PUNCH_TIMEOUT_S)
    except CheckError as error:
        if attempt_count == 1 or matched_ports or not has_complete_punch or not cone.has_link(symmetric, is_relayed=None):
            raise CheckError(f"{error}; {has_complete_punch=}, {matched_ports=}") from error
        print("no probe of a complete punch has matched a mapped port; waiting for the next punch", flush=True)
        check_punch(cone, symmetric, attempt_count - 1)


def check_lan(network: Network, directory: Path) -> None:
    """Two nodes without any contact must find each other, and announce nothing that identifies them."""
    first, second = (Node(host, directory) for host in network.add_lan_pair("lan1", "lan2"))
    capture_path = directory / "mdns-packets"
    with capture_path.open("wb") as capture:
        command = ["ip", "netns", "exec", first.host.name, sys.executable, "-c", MDNS_CAPTURE]
        subprocess.Popen([*command, first.host.public_address], stdout=capture)
    for node in (first, second):
        node.start_process([], ["secret-crew"])
    wait_until("lan1 and lan2 link without a contact", lambda: first.has_link(second, is_relayed=False))
    packets = capture_path.read_bytes()
    if b"_baltic" not in packets:
        raise CheckError("no mDNS announcement was captured")
    status = first.get_status()
    identifiers = [status["id"], status["channels"]["secret-crew"]["id"]]
    secrets = [b"secret-crew", *(text.encode() for text in identifiers), *map(bytes.fromhex, identifiers)]
    for secret in secrets:
        if secret in packets:
            raise CheckError(f"an mDNS packet contains {secret!r}")
    print("ok: the announcements name no member and no channel", flush=True)


def run_checks(directory: Path) -> None:
    network = Network()
    subprocess.run([LAUNCHER, "deployment", "create", directory / "authority"], check=True, capture_output=True)
    nodes = {name: Node(network.add_host(name, nat_type), directory) for name, nat_type, _ in NODES}
    contacts = [node.host for node in nodes.values() if node.host.nat_type == "public"]
    for name, _, channels in NODES:
        nodes[name].start_process([contact for contact in contacts if contact.name != name], channels)
    try:
        for node in nodes.values():
            check_nat_type(node)
        check_links(nodes)
        check_punch(nodes["cone1"], nodes["symmetric1"])

        print("rebinding cone1 and symmetric1", flush=True)
        network.rebind_host(nodes["cone1"].host)
        network.rebind_host(nodes["symmetric1"].host)
        # A link that the rebinding broke stays listed until its lease of 4 to 8 s ends.
        time.sleep(10)
        check_links(nodes)
        for node in nodes.values():
            check_nat_type(node)
        check_lan(network, directory)
    except CheckError:
        for name, node in nodes.items():
            print(f"--- {name}\n{node.log_path.read_text()}{node.get_status()}", file=sys.stderr)
        raise


def main() -> int:
    if len(sys.argv) == 3 and sys.argv[1] == "--isolated" and os.getpid() == 1:
        try:
            run_checks(Path(sys.argv[2]))
        except CheckError as error:
            print(f"FAILED: {error}", file=sys.stderr)
            return 1
        except subprocess.CalledProcessError as error:
            print(f"FAILED: {error}\n{error.stderr or ''}", file=sys.stderr)
            return 1
        return 0
    missing = [tool for tool in ("unshare", "ip", "nft") if shutil.which(tool) is None]
    if missing or subprocess.run([*UNSHARE, "nft", "list", "tables"], check=False).returncode != 0:
        print(f"cannot run: {', '.join(missing) or 'network namespaces'} not available", file=sys.stderr)
        return EXIT_UNSUPPORTED
    subprocess.run([LAUNCHER, "--version"], check=True)  # Builds while there is a network.
    with tempfile.TemporaryDirectory(prefix="baltic-nat-") as directory:
        command = [*UNSHARE, sys.executable, "-B", __file__, "--isolated", directory]
        return subprocess.run(command, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())

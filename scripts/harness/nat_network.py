"""Builds hosts behind real Linux NATs from network namespaces and nftables.

The caller must be in network and mount namespaces of its own; nothing here is removed afterwards.
"""

from __future__ import annotations

import re
import subprocess
from dataclasses import dataclass
from typing import Literal

UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
NatType = Literal["public", "cone", "symmetric"]

# A documentation range (RFC 5737) plays the Internet. All private networks use the same addresses.
PUBLIC_PREFIX = "198.51.100."
PRIVATE_HOST = "192.168.1.2"
PRIVATE_GATEWAY = "192.168.1.1"

# Like a home router, the NAT drops unsolicited input. If it accepted a peer's early punch packet,
# connection tracking would reserve that port pair, and move the inside host to another port.
ROUTER_RULES = """
table ip nat {
  chain postrouting { type nat hook postrouting priority 100; oifname "wan" masquerade %s; }
  chain input { type filter hook input priority 0; iifname "wan" drop; }
  chain forward { type filter hook forward priority 0; iifname "wan" ct state != established drop; }
}
"""

# Records each UDP flow that arrives from the Internet, before the NAT translates or drops it. A record expires
# before the next punch of a link can start.
RECORDER_RULES = """
table ip recorder {
  set flows { type ipv4_addr . inet_service . inet_service; flags dynamic, timeout; timeout 8s; size 65535; }
  chain prerouting {
    type filter hook prerouting priority -150; iifname "wan" add @flows { ip saddr . udp sport . udp dport };
  }
}
"""


@dataclass
class Host:
    name: str
    nat_type: NatType
    public_address: str

    @property
    def router(self) -> str:
        return f"{self.name}-nat"


def run_ip(arguments: str) -> None:
    subprocess.run(["ip", *arguments.split()], check=True)


def run_in_namespace(namespace: str, *command: str, input_text: str | None = None) -> str:
    """Returns the standard output of command, or raises CalledProcessError."""
    return subprocess.run(
        ["ip", "netns", "exec", namespace, *command],
        input=input_text,
        capture_output=True,
        text=True,
        check=True,
    ).stdout


def read_flows(source: Host, target: Host) -> set[tuple[int, int]]:
    """Returns the public source and destination ports of the recent UDP flows from source to the NAT of target."""
    listing = run_in_namespace(target.router, "nft", "-n", "list", "set", "ip", "recorder", "flows")
    flows = re.findall(rf"{re.escape(source.public_address)} \. (\d+) \. (\d+)", listing)
    return {(int(source_port), int(target_port)) for source_port, target_port in flows}


class Network:
    def __init__(self) -> None:
        self._address_count = 0
        subprocess.run(["mount", "-n", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        run_ip("link add internet up type bridge")

    def add_host(self, name: str, nat_type: NatType) -> Host:
        host = Host(name, nat_type, self._allocate_address())
        self._add_namespace(name)
        if nat_type == "public":
            self._connect_to_internet(name, host.public_address)
            return host
        self._add_namespace(host.router)
        self._connect_to_internet(host.router, host.public_address)
        run_ip(f"-n {host.router} link add lan up type veth peer name lan netns {name}")
        run_ip(f"-n {host.router} address add {PRIVATE_GATEWAY}/24 dev lan")
        run_ip(f"-n {name} address add {PRIVATE_HOST}/24 dev lan")
        run_ip(f"-n {name} link set lan up")
        run_ip(f"-n {name} route add default via {PRIVATE_GATEWAY}")
        run_in_namespace(host.router, "tee", "/proc/sys/net/ipv4/ip_forward", input_text="1")
        port_policy = "fully-random" if nat_type == "symmetric" else ""
        run_in_namespace(host.router, "nft", "-f", "-", input_text=ROUTER_RULES % port_policy + RECORDER_RULES)
        return host

    def add_lan_pair(self, first_name: str, second_name: str) -> list[Host]:
        """Adds two hosts that share a LAN and have no uplink."""
        hosts = [Host(first_name, "cone", "192.168.2.1"), Host(second_name, "cone", "192.168.2.2")]
        for host in hosts:
            self._add_namespace(host.name)
        run_ip(f"-n {first_name} link add lan type veth peer name lan netns {second_name}")
        for host in hosts:
            run_ip(f"-n {host.name} address add {host.public_address}/24 dev lan")
            run_ip(f"-n {host.name} link set lan up")
        return hosts

    def rebind_host(self, host: Host) -> None:
        """Gives the NAT of host another public address, which also flushes its mappings."""
        run_ip(f"-n {host.router} address del {host.public_address}/24 dev wan")
        host.public_address = self._allocate_address()
        run_ip(f"-n {host.router} address add {host.public_address}/24 dev wan")

    def _allocate_address(self) -> str:
        self._address_count += 1
        return f"{PUBLIC_PREFIX}{self._address_count}"

    @staticmethod
    def _add_namespace(name: str) -> None:
        run_ip(f"netns add {name}")
        run_ip(f"-n {name} link set lo up")

    def _connect_to_internet(self, namespace: str, address: str) -> None:
        port = f"port{self._address_count}"
        run_ip(f"link add {port} up master internet type veth peer name wan netns {namespace}")
        run_ip(f"-n {namespace} address add {address}/24 dev wan")
        run_ip(f"-n {namespace} link set wan up")

#!/usr/bin/env python3
"""Prints what idle channels, idle links and roster changes cost a phone, beside each target. Exits with 1 if one is missed.

Real nodes run in network namespaces. $BALTIC is the launcher. Needs root, iproute2 and nftables.
"""

from __future__ import annotations

import argparse
import socket
import statistics
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "harness"))
sys.path.append(str(Path(__file__).resolve().parents[1] / "bugs" / "access"))

from access_support import enroll_unused_devices
from audit_client import create_private_channel, get_channel_path, get_roster
from cluster import PendingError, require_condition, wait_for_condition, wait_until
from netlab import CHANNEL, Lab, LabNode, run_case, start_connected

ETH_P_ALL = 3
ETH_P_IP = 0x0800
SETTLING_S = 90
RADIO_IDLE_S = 0.2
ROSTER_SIZE = 128
CHANGE_COUNT = 250
SAMPLE_COUNT = 9


def count_network_bytes(node: LabNode) -> int:
    """Returns the bytes that wlan0 of node has received and sent."""
    lines = Path(f"/proc/{node.get_process().pid}/net/dev").read_text().splitlines()
    fields = next(fields for fields in map(str.split, lines) if fields[0] == "wlan0:")
    return int(fields[1]) + int(fields[9])


def capture_packet_times(node: LabNode, duration_s: float) -> list[float]:
    with node.host.enter_namespace():
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0)
        capture.bind(("wlan0", ETH_P_ALL))
    times_s = []
    deadline_s = time.monotonic() + duration_s
    with capture:
        while (remaining_s := deadline_s - time.monotonic()) > 0:
            capture.settimeout(remaining_s)
            try:
                if capture.recvfrom(65_536)[1][1] == ETH_P_IP:
                    times_s.append(time.monotonic())
            except TimeoutError:
                break
    return times_s


def check_caught_up(node: LabNode) -> None:
    channels = node.get_status()["channels"].values()
    require_condition(all(channel["caughtUp"] for channel in channels), f"{node.name} is not caught up", PendingError)


def start_phone(lab: Lab, laptop_count: int, channel_count: int) -> LabNode:
    """Returns a resting phone that shares channel_count channels, each with one message, with laptop_count laptops."""
    channels = [CHANNEL, *(f"room{index}" for index in range(1, channel_count))]
    contact = lab.add_contact("contact", channels=channels)
    laptops = [lab.add_private_node(f"laptop{index}", device_class="laptop", channels=channels) for index in range(1, laptop_count)]
    phone = lab.add_private_node("phone", channels=channels)
    start_connected([contact, *laptops, phone])
    contact.wait_until_saved([contact.post_message(channel, wait="stored") for channel in channels])
    time.sleep(SETTLING_S)
    return phone


def measure_channels(lab: Lab) -> str:
    phone = start_phone(lab, 3, 50)
    initial_bytes = count_network_bytes(phone)
    time.sleep(60)
    idle_kb = (count_network_bytes(phone) - initial_bytes) / 1000
    phone.call_api("POST", "/v1/disconnect")
    time.sleep(5)
    initial_bytes = count_network_bytes(phone)
    phone.call_api("POST", "/v1/connect")
    wait_until(lambda: check_caught_up(phone), 60)
    time.sleep(5)
    reconnect_kb = (count_network_bytes(phone) - initial_bytes) / 1000
    summary = f"50 idle channels cost {idle_kb:.1f} KB a minute (target 22), and a reconnect {reconnect_kb:.0f} KB (target 75)"
    require_condition(idle_kb <= 22 and reconnect_kb <= 75, summary)
    return summary


def measure_wake_ups(lab: Lab) -> str:
    phone = start_phone(lab, 5, 1)
    times_s = capture_packet_times(phone, 60)
    wake_up_count = sum(later - earlier > RADIO_IDLE_S for earlier, later in zip([-RADIO_IDLE_S, *times_s], times_s))
    summary = f"{len(phone.get_status()['links'])} idle links cause {wake_up_count} radio wake-ups a minute (target 20)"
    require_condition(wake_up_count <= 20, summary)
    return summary


def count_written_bytes(node: LabNode) -> int:
    lines = Path(f"/proc/{node.get_process().pid}/io").read_text().splitlines()
    return int(dict(line.split(": ") for line in lines)["write_bytes"])


def measure_roster(lab: Lab) -> str:
    """Each change replaces one member, and is followed by a post. Compares the medians of the first and the last changes."""
    administrator = lab.add_contact("administrator")
    laptops = [lab.add_private_node(f"laptop{index}", device_class="laptop") for index in range(2)]
    phone = lab.add_private_node("phone")
    start_connected([administrator, *laptops, phone])
    channel = create_private_channel(administrator, "crew", [*laptops, phone])
    members_path = f"{get_channel_path(channel)}/members"
    devices = list(enroll_unused_devices(lab, ROSTER_SIZE - 5 + CHANGE_COUNT).items())
    for member_id, credential in devices[: ROSTER_SIZE - 5]:
        administrator.call_api("PUT", f"{members_path}/{member_id}?credential={credential}")
    time.sleep(10)
    written_kb, transferred_kb = [], []
    for index, (member_id, credential) in enumerate(devices[ROSTER_SIZE - 5 :]):
        initial_written_bytes, initial_network_bytes = count_written_bytes(phone), count_network_bytes(phone)
        administrator.call_api("DELETE", f"{members_path}/{devices[index][0]}")
        administrator.call_api("PUT", f"{members_path}/{member_id}?credential={credential}")
        administrator.call_api("POST", f"{get_channel_path(channel)}/messages?wait=saved", b"text")
        wait_for_condition(lambda: member_id in get_roster(phone, channel)["members"], f"the phone lacks change {index + 1}")
        if not SAMPLE_COUNT <= index < CHANGE_COUNT - SAMPLE_COUNT - 1:
            time.sleep(2)
        written_kb.append((count_written_bytes(phone) - initial_written_bytes) / 1000)
        transferred_kb.append((count_network_bytes(phone) - initial_network_bytes) / 1000)
    first_kb, last_kb = statistics.median(written_kb[:SAMPLE_COUNT]), statistics.median(written_kb[-SAMPLE_COUNT:])
    summary = (
        f"a roster's first changes write {first_kb:.0f} KB each, and those up to number {CHANGE_COUNT} {last_kb:.0f} KB (target: no more); "
        f"they transfer {statistics.median(transferred_kb[:SAMPLE_COUNT]):.0f} and {statistics.median(transferred_kb[-SAMPLE_COUNT:]):.0f} KB"
    )
    require_condition(last_kb <= first_kb, summary)
    return summary


def main() -> int:
    measurements = {"channels": measure_channels, "wake-ups": measure_wake_ups, "roster": measure_roster}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurement", choices=measurements)
    return run_case(measurements[parser.parse_args().measurement])


if __name__ == "__main__":
    sys.exit(main())

"""Starts four holders, and many other devices in one process of DeviceCrowd."""

from __future__ import annotations

import time

from budget_support import post_random_lines
from clients_support import CHANNEL, JavaProgram
from cluster import Cluster, Node, start_processes

SETTLING_DELAY_S = 15


def start_holders(cluster: Cluster, are_laptops: bool) -> list[Node]:
    """Starts a contact without channels, and four followers behind cone NATs that hold 100 messages."""
    cluster.start_nodes([[]])
    holders = cluster.enroll_nodes([[CHANNEL]] * 4, contact_count=4 if are_laptops else 0)
    for holder in holders:
        holder.is_contact, holder.firewall = False, "cone"
    start_processes(holders)
    post_random_lines(holders[0], 100, 1000)
    return holders


def start_crowd(cluster: Cluster, phone_count: int, priority: str) -> JavaProgram:
    contact_address = cluster.get_contacts()[0].udp_address
    crowd = JavaProgram(cluster, "DeviceCrowd", cluster.directory, contact_address, phone_count, "PHONE", f"{CHANNEL}={priority}")
    crowd.read_value("started")
    time.sleep(SETTLING_DELAY_S)
    return crowd


def count_holder_links(node: Node, holders: list[Node]) -> int:
    return len({link["peer"] for link in node.get_status()["links"]} & {holder.id for holder in holders})

"""Sequences of faults that a random schedule is unlikely to produce."""

from __future__ import annotations

import random
import time

from .clients import send_request
from .network import limit_downlink, partition_network
from .nodes import Node
from .record import Event

WARM_UP_S = 15
OWN_LOG_CHANNEL = "field"
BACKLOG_CHANNEL = "all"
# A contact that follows no channel.
IDLE_CONTACT_INDEX = 2
DOWNLINK_KIB_S = 200
MIN_BACKLOG_COUNT = 1000
BACKLOG_TIMEOUT_S = 30
# Long enough for a node to drop its silent links, join again and post.
STEP_DURATION_S = 10


def get_channel_status(node: Node, channel: str) -> Event:
    """Returns an empty dictionary if the node does not respond."""
    result = send_request(node, "GET", "/v1/status")
    return dict(result["body"]["channels"][channel]) if result["status"] == 200 else {}


def damage_own_log(nodes: list[Node], generator: random.Random) -> None:
    """An author loses saved messages of its own, and starts twice with a link but without their holders."""
    time.sleep(WARM_UP_S)
    followers = [node for node in nodes if OWN_LOG_CHANNEL in node.config.channels]
    author = generator.choice(followers)
    channel_id = get_channel_status(author, OWN_LOG_CHANNEL)["id"]
    author.recorder.add_event("fault", node=author.index, fault="damage_own_log")
    author.kill_process()
    author.truncate_log(channel_id, generator)
    contact = nodes[IDLE_CONTACT_INDEX]
    with partition_network([author.index, contact.index], author.recorder):
        # The contact may be a replica of the channel.
        contact.kill_process()
        contact.delete_store()
        contact.start_process()
        author.start_process()
        time.sleep(STEP_DURATION_S)
        author.kill_process()
        author.start_process()
        time.sleep(STEP_DURATION_S)


def remove_backlog_sources(nodes: list[Node], generator: random.Random) -> None:
    """A node with an empty disk and a slow downlink loses its sources during catch-up, and is then restarted."""
    node = generator.choice(
        [n for n in nodes if BACKLOG_CHANNEL in n.config.channels and n.config.firewall != "public"]
    )
    node.recorder.add_event("fault", node=node.index, fault="remove_backlog_sources")
    node.kill_process()
    node.delete_store()
    with limit_downlink(node.index, DOWNLINK_KIB_S):
        node.start_process()
        deadline = time.monotonic() + BACKLOG_TIMEOUT_S
        while time.monotonic() < deadline:
            status = get_channel_status(node, BACKLOG_CHANNEL)
            if status.get("messageCount") and status["missingCount"] > MIN_BACKLOG_COUNT:
                break
            time.sleep(0.1)
        with partition_network([node.index, IDLE_CONTACT_INDEX], node.recorder):
            time.sleep(2 * STEP_DURATION_S)
            node.kill_process()
            node.start_process()
            node.send_command("GET", "/healthz")
            time.sleep(2)

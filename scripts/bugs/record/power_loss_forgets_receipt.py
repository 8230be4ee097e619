#!/usr/bin/env python3
"""An author loses power just after its post was reported as saved; the post is then `stored` until its holders have acknowledged it again.

Kind: wrong answer
Trigger: ordinary fault
Promise: S15
Got: `stored` after 5 of 5 restarts, as in seed 394002 of run_load.py. Each post had been saved: its holders had it after power losses of their own.
Cause: SaveTracker syncs the record of a save up to 1 s after it reports the save.
Fix: Sync it first, which adds one sync to each wait for `saved`.
"""

from __future__ import annotations

import json
import sys
from functools import partial

from audit_client import get_channel_path, post_text, read_texts
from cluster import map_concurrently, wait_for_condition
from fault_support import Ext4Volume, enter_private_mount_namespace
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, add_base_nodes, start_connected
from record_support import require_promise, run_reduced_case

ROUND_COUNT = 5
POSTS_PER_ROUND = 3  # The first save after an idle second is synced at once.
VOLUME_SIZE_MIB = 64
PATH = f"{get_channel_path(CHANNEL)}/messages"


def has_state(author: LabNode, post_id: str, state: str) -> bool:
    return bool(json.loads(author.call_api("GET", f"{PATH}/{post_id}").body)["state"] == state)


def run_power_loss_forgets_receipt(lab: Lab) -> str:
    """--control kills the nodes without a power loss."""
    nodes = add_base_nodes(lab)
    author, volumes = nodes[-1], [Ext4Volume(node, VOLUME_SIZE_MIB) for node in nodes]
    texts: list[str] = []
    stored_count = 0
    try:
        start_connected(nodes)
        for _ in range(ROUND_COUNT):
            for _ in range(POSTS_PER_ROUND):
                texts.append(f"report-{len(texts)}")
                post_id = post_text(author, CHANNEL, texts[-1])
            author.kill_process()
            map_concurrently(LabNode.kill_process, nodes)
            for volume in () if IS_CONTROL else volumes:
                volume.cut_power(commits_journal=False)
            map_concurrently(lambda node: node.start_process(offline=True), nodes)
            for node in nodes:
                require_promise(read_texts(node, CHANNEL) == texts, f"{node.name} lacks one of {len(texts)} saved posts")
            stored_count += has_state(author, post_id, "stored")
            for node in nodes:
                node.set_online(True)
            wait_for_condition(partial(has_state, author, post_id, "saved"), f"{texts[-1]} is saved again")
        summary = f"all four devices have all {len(texts)} saved posts; the last was `stored` after {stored_count} of {ROUND_COUNT} restarts"
        require_promise(stored_count == 0, summary)
        return summary
    finally:
        for node, volume in zip(nodes, volumes):
            node.kill_process()
            volume.close()


if __name__ == "__main__":
    enter_private_mount_namespace()
    sys.exit(run_reduced_case(run_power_loss_forgets_receipt))

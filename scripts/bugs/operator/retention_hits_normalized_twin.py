#!/usr/bin/env python3
"""An operator sets retention on a channel of release 0.1.0 whose name is not in NFC, with the name that `post` and `tail` take for it; the policy is signed for the channel with the normalized name, whose saved messages every member then deletes.

Kind: loss
Trigger: plain use
Promise: R1, P16, B14
Got: The command exited with 0. Three days later the named channel had retentionDays=0, and the other channel had none of its 5 saved messages on any of four followers.
Cause: SetRetentionCommand normalizes the name unless --exact is given, whereas the node, and so every other command, prefers a followed channel with exactly the given name (FollowedChannels.resolveName). Its output shows a name that looks the same.
Fix: With --data, resolve the name as the node does, or refuse a name that the node follows exactly and that normalization changes.
"""

import json
import sys
import time
import unicodedata

from audit_client import get_channel_path, post_text
from cluster import require_condition
from netlab import IS_CONTROL, Lab, LabNode, start_connected
from operator_support import (
    PRUNER_DELAY_S, add_phones, get_launcher, require_promise, restart_days_later, run_case, run_cli, stop_nodes, try_read_texts,
)

COMPOSED_NAME = "P\u00e4rnu"
DECOMPOSED_NAME = unicodedata.normalize("NFD", COMPOSED_NAME)


def get_retention_days(node: LabNode, channel: str) -> int:
    return json.loads(node.call_api("GET", f"{get_channel_path(channel)}/floor").body)["retentionDays"]


def run_retention_hits_normalized_twin(lab: Lab) -> str:
    new_launcher, lab.launcher = lab.launcher, get_launcher("BALTIC_OLD")
    laptop = lab.add_contact("laptop", channels=())
    add_phones(lab, "phone", 3, ())
    start_connected(lab.nodes)
    for node in lab.nodes:
        for channel in (COMPOSED_NAME, DECOMPOSED_NAME):
            node.call_api("PUT", get_channel_path(channel))
    texts = [f"report-{index}" for index in range(5)]
    for text in texts:
        post_text(laptop, COMPOSED_NAME, text)
    post_text(laptop, DECOMPOSED_NAME, "obsolete")
    stop_nodes(lab.nodes)
    lab.launcher = new_launcher
    start_connected(lab.nodes)
    output = run_cli(laptop, "tail", DECOMPOSED_NAME).stdout
    require_condition("obsolete" in output and "report" not in output, f"tail does not select the decomposed name: {output!r}")

    arguments = ["channel", "set-retention", "--deployment", str(lab.directory / "authority"), DECOMPOSED_NAME, "--days", "1"]
    result = run_cli(laptop, *arguments, *(["--exact"] if IS_CONTROL else []))
    restart_days_later(lab, lab.nodes, 3)
    time.sleep(PRUNER_DELAY_S + 5)
    held_counts = [len(try_read_texts(node, COMPOSED_NAME)) for node in lab.nodes]
    summary = (
        f"set-retention exited with code {result.returncode}; the named channel has retentionDays={get_retention_days(laptop, DECOMPOSED_NAME)},"
        f" and the other has retentionDays={get_retention_days(laptop, COMPOSED_NAME)} and {held_counts} of {len(texts)} saved messages"
    )
    require_promise(all(count == len(texts) for count in held_counts), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_retention_hits_normalized_twin))

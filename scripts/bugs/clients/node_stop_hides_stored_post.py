#!/usr/bin/env python3
"""The node stops while `baltic post` waits for `saved`; the command reports only a closed node, although the post is stored and is published after the restart.

Kind: wrong answer
Trigger: ordinary fault
Promise: A26, A28
Got: The command prints no id, and only "the node is closed (HTTP 503)" after SIGTERM or "Connection refused" after SIGKILL. Both read as a refusal, and a repeat without --key posts the text twice.
Cause: PostCommand.sendPost awaits `stored` and `saved` in one request, and prints nothing if that or the following status request fails. HttpURLConnection repeats a POST whose connection has closed, and reports only the second attempt's error.
Fix: Post with wait=stored first, as --lines does. If a later request fails, print "stored ID"; if the first does, say that the post may be stored.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, IS_CONTROL, get_progress, require_promise, run_case, wait_for_condition
from cluster import Cluster


def run_scenario(cluster: Cluster) -> str:
    (node,) = cluster.enroll_nodes([[CHANNEL]])
    node.start_process(offline=True)
    outputs: list[str] = []
    for stop_node in (node.stop_process, node.kill_process):
        output_path = cluster.directory / f"output-{len(outputs)}"
        command = cluster.spawn_process(["post", "--data", str(node.data_directory), CHANNEL, "gate 4 is open"], output_path)
        wait_for_condition(lambda: get_progress(node)["unsavedCount"] > len(outputs), "the node lacks the post")
        node.call_api("GET", "/v1/posts")  # Syncs the post.
        if IS_CONTROL:
            command.wait(60)
        stop_node()
        command.wait(60)
        outputs.append(output_path.read_text())
        node.start_process(offline=True)
    summary = f"the node has {get_progress(node)['unsavedCount']} stored posts, and the commands printed {outputs}"
    require_promise(all("stored" in output for output in outputs), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

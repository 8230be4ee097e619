#!/usr/bin/env python3
"""An application backs up its own running node, after which a second node on the data directory is not refused; the two overwrite each other's outbox, and stored posts are lost.

Kind: loss
Trigger: rare fault
Promise: S25, P9, A18
Got: After the application has copied the data directory with Files.copy, `baltic node run` starts on the same directory. Both nodes confirm posts as stored, and after a clean stop of both, only one node's posts remain. Without the backup, the second node exits with "in use by another process".
Cause: StoreLock holds a POSIX record lock on store/lock. The kernel releases it when the process closes any descriptor of that file, as the copy does. requireIntactStore compares only the file's identity, so the first node does not notice. No document says that an application must skip that file, and an Android application has no other process for its backup.
Fix: Use a guard that a read of the data directory cannot release, such as a bound Unix domain socket or a lock on a file that cannot be opened for reading, or record the owner's process id and start time in the lock file and check them too.
"""

from __future__ import annotations

import base64
import json
import sys

from clients_support import CHANNEL, IS_CONTROL, JavaProgram, require_promise, run_case
from cluster import CheckError, Cluster, require_condition

POST_COUNT = 5


def run_scenario(cluster: Cluster) -> str:
    (node,) = cluster.enroll_nodes([[CHANNEL]])
    program = JavaProgram(cluster, "InProcessBackup", node.data_directory)
    stored_texts = ["first post"]
    program.call_command(f"post {stored_texts[0]}")
    if not IS_CONTROL:
        program.call_command(f"backup {cluster.directory / 'backup'}")
    try:
        node.start_process(offline=True)
    except CheckError as error:
        require_condition("in use" in str(error), f"the second node has failed for another reason: {error}")
        node.kill_process()
    has_second_node = node.process is not None
    for index in range(POST_COUNT):
        stored_texts.append(f"application {index}")
        program.call_command(f"post {stored_texts[-1]}")
        if has_second_node:
            stored_texts.append(f"second node {index}")
            node.post_message(CHANNEL, stored_texts[-1].encode(), "stored")
    program.call_command("close")
    if has_second_node:
        node.stop_process()
    node.start_process(offline=True)
    posts = json.loads(node.call_api("GET", "/v1/posts?state=stored").body)["posts"]
    lost_texts = set(stored_texts) - {base64.b64decode(post["payload"]).decode() for post in posts}
    summary = f"the second node {'has started' if has_second_node else 'was refused'}; {len(lost_texts)} of {len(stored_texts)} stored posts are lost"
    require_promise(not has_second_node and not lost_texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

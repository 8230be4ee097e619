#!/usr/bin/env python3
"""The node freezes during `baltic attachment get`; the command ignores its timeout and never exits.

Kind: hang
Trigger: ordinary fault: SIGSTOP
Promise: A6, docs/attachments.md ("A get's timeout, by default ... 30 s in the command, is the wait without any progress")
Got: With --timeout-ms 1000, the command still runs after 90 s without a byte. Release 0.2.0 exits with 1. The control run omits the signal.
Cause: Since d58e785b, ApiClient.openContent sets no read timeout, and only the node enforces the get's timeout.
Fix: Keep a read timeout, and after each expiry continue only if the node answers a status request.
"""

from __future__ import annotations

import json
import os
import subprocess
import sys
import time

from clients_support import CHANNEL, IS_CONTROL, require_promise, run_case
from cluster import Cluster, require_condition

CONTENT_BYTES = 60 << 20  # More than the pipe and the sockets buffer.
EXIT_TIMEOUT_S = 90


def run_scenario(cluster: Cluster) -> str:
    (node,) = cluster.enroll_nodes([[CHANNEL]], contact_count=1)
    node.start_process()
    response = node.call_api("POST", f"/v1/channels/{CHANNEL}/attachments?wait=stored", os.urandom(CONTENT_BYTES))
    reference = json.loads(response.body)["reference"]
    arguments = ["attachment", "get", "--data", str(node.data_directory), "--timeout-ms", "1000", reference, "-"]
    with subprocess.Popen([str(cluster.launcher), *arguments], stdout=subprocess.PIPE) as command:
        try:
            require_condition(command.stdout.read(1), "the command has written no content")
            if not IS_CONTROL:
                node.pause_process()
            start_time = time.monotonic()
            command.communicate(timeout=EXIT_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            require_promise(False, f"the command with --timeout-ms 1000 still runs {EXIT_TIMEOUT_S} s after the node froze")
        finally:
            command.kill()
    return f"the command exited with code {command.returncode} after {time.monotonic() - start_time:.0f} s"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

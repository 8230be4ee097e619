#!/usr/bin/env python3
"""An operator restores `store/` under a running node and starts the node again without stopping it; the second process is not refused, and two nodes run with one identity on one data directory.

Kind: promise
Trigger: rare fault
Promise: S25
Got: The second process was still running after 15 s, and had replaced the first one's address in `identity/api-address`.
Cause: The only lock on the data directory is `store/lock`, which the restore replaces. ApiAddressFile.publishAddress has a lock in `identity/`, but runs after the node has started, writes first, and then waits for that lock without a timeout.
Fix: Take a lock in `identity/` with tryLock before the store is opened.
"""

import shutil
import subprocess
import sys

from netlab import IS_CONTROL, Lab
from operator_support import require_promise, run_case

REFUSAL_TIMEOUT_S = 15


def run_second_node_after_store_moved(lab: Lab) -> str:
    node = lab.add_contact("laptop")
    node.start_process()
    node.stop_process()
    backup = node.copy_store()
    node.start_process()
    address_path = node.data_directory / "identity" / "api-address"
    first_address = address_path.read_text().strip()
    if not IS_CONTROL:
        node.store_directory.rename(lab.directory / "old-store")
        shutil.copytree(backup.directory, node.store_directory)
    command = ["ip", "netns", "exec", node.host.namespace, str(lab.launcher), "node", "run", "--data", str(node.data_directory)]
    try:
        exit_code = subprocess.run(command, capture_output=True, timeout=REFUSAL_TIMEOUT_S).returncode
    except subprocess.TimeoutExpired:
        exit_code = None
    address = address_path.read_text().strip()
    summary = f"the second process has the exit code {exit_code} after up to {REFUSAL_TIMEOUT_S} s; api-address was {first_address} and is {address}"
    require_promise(exit_code is not None and address == first_address, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_second_node_after_store_moved))

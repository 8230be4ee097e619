#!/usr/bin/env python3
"""A sync of `outbox` or `state` does not return; the device then delivers no message of other authors in any channel.

Kind: hang
Trigger: rare fault
Promise: S18
Got: For 30 s no message was delivered.
Cause: GroupCommitter continued a round only without a channel's file.
Fix: Continue without the device's files too. Every request still waits for them.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from audit_client import get_progress, post_text
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, poll_until, read_stream, require_promise, require_setup, run_script


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}", channels=("outbox", "state", "chat")) for index in range(5)]
    faults = DiskFaults(lab, device)
    start_connected(lab.nodes)
    texts: list[str] = []
    for name in ("outbox", "state"):
        fault_count = faults.count_faults()
        if not IS_CONTROL:
            faults.set_faults(["hang"], [device.store_directory / name])
        with ThreadPoolExecutor(1) as executor:
            # The first post in a channel writes both files.
            own_post = executor.submit(post_text, device, name, "own post")
            try:
                require_setup(IS_CONTROL or poll_until(lambda: faults.count_faults() > fault_count, 30), f"no sync of {name} hangs")
                for index in range(3):
                    texts.append(f"{name}-{index}")
                    post_text(author, "chat", texts[-1])
                    is_delivered = poll_until(lambda: read_stream(device, "chat").texts == texts, 30)
                    require_promise(is_delivered, f"during a hung sync of {name}, {texts[-1]} is not delivered within 30 s")
                require_promise(IS_CONTROL or get_progress(author, name)["messageCount"] == 0, "an unsynced post was published")
            finally:
                faults.clear_faults()
            own_post.result()
    return "the device delivered during both hung syncs, and saved its own posts after them"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

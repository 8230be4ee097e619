#!/usr/bin/env python3
"""A device starts while the sector of `outbox` with its stored posts is unreadable; `status` shows 0 under UNSAVED, which permits erasing it.

Kind: wrong answer
Trigger: rare fault
Promise: P22, S4
Got: `status` showed 0 under UNSAVED and no warning while five stored posts existed only on that device.
Cause: DiskStore.getUnreadableOutboxes reaches only `recentFailure`, which `doctor` prints and `status` does not. It changes neither
the unsaved counts nor `uncountedChannels`, and no store failure is logged or counted.
Fix: Report every channel as uncounted while an unreadable outbox exists, and report the read error as a store failure.
"""

import sys
import time

from audit_client import post_text
from bad_sector_support import add_bad_sector
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_connected
from storage_support import create_texts, poll_until, read_stream, require_promise, require_setup, run_script, try_start


def read_unsaved_column(node: LabNode) -> list[str]:
    header, *rows = node.run_cli("status").stdout.split("\n\n")[1].splitlines()
    column_index = header.split().index("UNSAVED")
    return [row.split()[column_index] for row in rows if row.startswith(" ")]


def run_scenario(lab: Lab) -> str:
    author, reader, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    author.set_online(False)
    texts = create_texts("report", 5)
    for text in texts:
        post_text(author, CHANNEL, text, wait="stored")
    author.stop_process()
    if not IS_CONTROL:
        add_bad_sector(lab, author, author.store_directory / "outbox", 0)
    if try_start(author):
        require_setup(poll_until(lambda: author.get_status()["state"] == "connected", 60), "the author is not connected after 60 s")
        time.sleep(10)
        is_shown_as_saved = set(read_unsaved_column(author)) == {"0"}
        received_count = len(read_stream(reader).texts)
        require_promise(
            received_count == len(texts) or not is_shown_as_saved,
            f"status shows 0 under UNSAVED, and a follower has {received_count} of {len(texts)} stored posts",
        )
        author.stop_process()
    author.command_prefix = []  # The sector is readable again.
    author.start_process()
    require_promise(poll_until(lambda: read_stream(reader).texts == texts, 60), "the posts are not published after a start without the fault")
    return "status showed no 0 under UNSAVED before the posts were published"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

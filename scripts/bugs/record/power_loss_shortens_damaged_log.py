#!/usr/bin/env python3
"""A node starts with a truncated segment, and loses power before the kernel has written the segment's index file; delivered messages lose their offsets.

Kind: wrong answer
Trigger: rare fault
Promise: S21, O4. The result is that of S22: the reader is told, and peers supply the messages again.
Got: messageCount fell from 20 to 9 at the power loss, and the cursor of the last message got 410 `offset_mismatch`.
Cause: ActiveSegment syncs `.index` only once in 2 MiB of records, because recovery can scan the segment. LogRecovery.activateSegment
finds the segment shorter than its index file, which is now the only copy of those headers, and does not sync that file.
Fix: Sync `.index` when recovery or a read finds its segment damaged. Damage at the instant of the power loss would remain.
"""

import os
import sys

from audit_client import post_text
from fault_support import Ext4Volume, enter_private_mount_namespace
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_connected
from storage_support import (
    create_texts, describe_progress, find_segment, poll_until, read_stream, require_promise, require_setup, run_script,
)


def list_file_sizes(node: LabNode) -> dict[str, int]:
    return {path.name: path.stat().st_size for path in sorted(node.store_directory.glob("channel-*/*"))}


def run_power_loss_shortens_damaged_log(lab: Lab) -> str:
    """--control omits the truncation, and keeps the power loss."""
    author = lab.add_contact("author")
    reader = lab.add_private_node("reader")
    volume = Ext4Volume(reader, 64)
    try:
        start_connected(lab.nodes)
        texts = create_texts("report", 20)
        for count, text in enumerate(texts, 1):
            post_text(author, CHANNEL, text, wait="stored")
            require_setup(poll_until(lambda: read_stream(reader).texts == texts[:count], 30), f"the reader lacks {text}")
        cursor = read_stream(reader).messages[-1]["cursor"]
        reader.stop_process()
        author.stop_process()
        if not IS_CONTROL:
            with find_segment(reader, texts[0].encode()).open("r+b") as segment:
                segment.truncate(segment.read().index(texts[9].encode()))
                os.fsync(segment.fileno())
        reader.start_process()
        initial_progress = describe_progress(reader)
        reader.kill_process()
        initial_files = list_file_sizes(reader)
        volume.cut_power(commits_journal=False)
        files = list_file_sizes(reader)
        reader.start_process()
        result = read_stream(reader, cursor=cursor)
        summary = f"{initial_progress} before the power loss, {describe_progress(reader)} after it; the cursor got {result.describe_result()}; files: {initial_files}, then {files}"
        require_promise(result.status == 200, summary)
        return summary
    finally:
        reader.kill_process()
        volume.close()


if __name__ == "__main__":
    enter_private_mount_namespace()
    sys.exit(run_script(run_power_loss_shortens_damaged_log))

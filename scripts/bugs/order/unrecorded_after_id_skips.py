#!/usr/bin/env python3
"""A reader resumes with `after_id` from a history page, on a store that was erased and refetched; it skips one message and repeats another.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O1, O5
Got: The reader gets [first, second, first] with status 200; the rebuilt stream is [third, second, first]. Only store/ was lost. With
    --upgraded the position is from the channel's stream in BALTIC_RELEASED instead, with the same result. In both cases the current build
    has accepted that position before the loss.
Cause: Only ChannelSource.readBatch calls ServedOffsets.recordMessages. HistoryReader and an accepted resume record nothing on disk, and
    without an entry isPrefixUnchanged accepts the offset after a restart, or once another reader has been served it.
Fix: Also record the messages of history pages, and the position of each accepted resume.
"""

import json
import os
import sys
from pathlib import Path

from audit_client import decode_message, get_channel_path, post_text, read_history, read_messages, wait_for_count
from netlab import IS_CONTROL, Lab, LabNode
from order_support import JOBS, add_member, follow_offline, read_stream_texts, require_promise, require_setup, run_script

IS_UPGRADED = "--upgraded" in sys.argv


def post_to_reader(authors: list[LabNode], reader: LabNode) -> None:
    """Starts each of authors with a paused channel, so that it holds no other post, until reader has its post."""
    for message_count, author in enumerate(authors, 1):
        follow_offline(author, {JOBS: {"priority": "paused"}})
        post_text(author, JOBS, author.name, key=author.name, wait="stored")
        wait_for_count(reader, JOBS, 3 if IS_CONTROL and author.name == "third" else message_count)
        author.stop_process()


def run_unrecorded_after_id_skips(lab: Lab) -> str:
    new_launcher = lab.launcher
    if IS_UPGRADED:
        lab.launcher = Path(os.environ["BALTIC_RELEASED"]).absolute()
    first, second, third, reader = (add_member(lab, name) for name in ("first", "second", "third", "reader"))
    follow_offline(reader, {JOBS: {}})
    post_to_reader([first, second], reader)
    messages = read_messages(reader, JOBS) if IS_UPGRADED else read_history(reader, JOBS)
    messages.sort(key=lambda message: message["offset"])
    path = f"{get_channel_path(JOBS)}/messages?after={messages[-1]['offset']}&after_id={messages[-1]['id']}"
    reader.stop_process()
    lab.launcher = new_launcher
    reader.start_process()
    require_setup(not reader.call_api("GET", path).body.strip(), "the first resume returned a message")
    reader.stop_process()
    if not IS_CONTROL:
        reader.erase_store()
    reader.start_process()
    post_to_reader([third, second, first], reader)
    reader.stop_process()
    reader.start_process()

    response = reader.send_request("GET", path)
    if response.status == 410 and not IS_CONTROL:
        return "the resume is refused with 410"
    require_setup(response.status == 200, f"the resume returned {response.status}")
    messages += [decode_message(json.loads(line)) for line in response.body.splitlines() if line.strip()]
    texts = [message["text"] for message in messages]
    require_promise(texts == ["first", "second", "third"], f"the reader got {texts} without a 410; the stream is {read_stream_texts(reader, JOBS)}")
    return f"the reader got {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_unrecorded_after_id_skips))

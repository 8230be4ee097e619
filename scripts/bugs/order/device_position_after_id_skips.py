#!/usr/bin/env python3
"""A reader resumes a channel with the `offset` and `id` of a device-stream message, after a store loss; it skips one message and repeats another.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, O1, O5
Got: The reader gets [first, second, first] with status 200; the rebuilt stream is [third, second, first]. Only store/ was lost.
Cause: DeviceStream serves each message with its offset in the channel, but calls only ServedOffsets.recordOffset, which writes nothing.
    Without an entry, isPrefixUnchanged accepts the offset after a restart.
Fix: Also record the messages of the device stream.
"""

import json
import sys

from audit_client import decode_message, get_channel_path, read_messages
from netlab import IS_CONTROL, Lab
from order_support import JOBS, add_member, follow_offline, read_stream_texts, require_promise, require_setup, run_script
from unrecorded_after_id_skips import post_to_reader


def run_device_position_after_id_skips(lab: Lab) -> str:
    """--control keeps the store."""
    first, second, third, reader = (add_member(lab, name) for name in ("first", "second", "third", "reader"))
    follow_offline(reader, {JOBS: {}})
    post_to_reader([first, second], reader)
    messages = read_messages(reader)
    require_setup(len(messages) == 2, f"the device stream has {len(messages)} messages, expected 2")
    reader.stop_process()
    if not IS_CONTROL:
        reader.erase_store()
    reader.start_process()
    post_to_reader([third, second, first], reader)
    reader.stop_process()
    reader.start_process()

    response = reader.send_request("GET", f"{get_channel_path(JOBS)}/messages?after={messages[-1]['offset']}&after_id={messages[-1]['id']}")
    if response.status == 410 and not IS_CONTROL:
        return "the resume is refused with 410"
    require_setup(response.status == 200, f"the resume returned {response.status}")
    messages += [decode_message(json.loads(line)) for line in response.body.splitlines() if line.strip()]
    texts = [message["text"] for message in messages]
    require_promise(texts == ["first", "second", "third"], f"the reader got {texts} without a 410; the stream is {read_stream_texts(reader, JOBS)}")
    return f"the reader got {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_device_position_after_id_skips))

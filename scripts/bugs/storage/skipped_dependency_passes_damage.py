#!/usr/bin/env python3
"""One bit flips in a message of a paused channel; the device stream delivers the author's later post in another channel
before its earlier posts, which the device had received before the pause.

Kind: wrong answer
Trigger: ordinary fault
Promise: O2, O10, S21 (a message does not wait for a paused predecessor, "but still follows the messages before that one")
Got: The device stream is [chat 1, chat 2, job, chat 3, chat 4, chat 5]; the job was posted after all of them.
Cause: StreamMerger.scanNextBatch returns false when damage or a missing key stops a channel's scan, and mergeMessages then sets
isScanComplete. checkPredecessors takes that for "scanned to the end", and looks for the predecessors only in the held runs.
Fix: In checkPredecessors, wait while the dependency's channel has a message of that author beyond its scan offset.
"""

import sys
import time

from audit_client import follow_channel, get_progress, wait_for_count
from netlab import IS_CONTROL, start_connected, wait_until_connected
from storage_support import (
    FollowingReader, add_member, create_texts, damage_content, find_segment, poll_until, require_promise, require_setup,
    run_script, save_texts,
)


def run_scenario(lab) -> str:
    """--control omits the damage."""
    channels = ("jobs", "chat")
    author = lab.add_contact("author", channels=channels)
    reader, *_ = [add_member(lab, f"member{index}", channels) for index in range(4)]
    start_connected(lab.nodes)
    chat_texts = create_texts("chat", 5)
    save_texts(author, "chat", chat_texts)
    wait_for_count(reader, "chat", len(chat_texts))
    follow_channel(reader, "chat", priority="paused")
    reader.stop_process()
    save_texts(author, "chat", ["not fetched"])
    save_texts(author, "jobs", ["job"])
    reader.start_process()
    wait_for_count(reader, "jobs", 1)
    require_setup(get_progress(reader, "chat")["messageCount"] == len(chat_texts), "the paused channel has fetched a message")

    reader.call_api("POST", "/v1/disconnect")
    if not IS_CONTROL:
        damage_content(find_segment(reader, chat_texts[2].encode()), chat_texts[2].encode())
    stream = FollowingReader(reader, None)
    time.sleep(2)
    reader.call_api("POST", "/v1/connect")
    wait_until_connected(lab.nodes)
    expected_texts = [*chat_texts, "job"]
    poll_until(lambda: set(expected_texts) <= set(stream.texts), 60)
    texts = [text for text in stream.texts if text in expected_texts]
    require_promise(texts == expected_texts, f"the device stream is {stream.texts}, expected {expected_texts}")
    return f"the device stream is {stream.texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

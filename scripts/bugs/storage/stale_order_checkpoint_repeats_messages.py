#!/usr/bin/env python3
"""A device loses the end of its `.order` file and is killed later; from then on the device stream has saved messages twice.

Kind: wrong answer
Trigger: rare fault
Promise: O2, B16
Got: After the kill, a reader with a valid cursor got five messages again with status 200, and so does every reader from the start.
Cause: The constructor of DeviceStreamLog ignores a checkpoint whose recordCount exceeds the records, but leaves the file. The order is
then rebuilt differently, and grows beyond that count. After a kill, the next start takes the stale checkpoint for one of the new order,
and delivers again what the new order has before that count. A copy of a running node can have the same two files.
Fix: Write a checkpoint whenever the stored one is ignored, and compare its lastStreamHash with that of record recordCount.
"""

import os
import sys
from collections import Counter

from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import create_texts, poll_until, read_stream, require_promise, require_setup, run_script, save_texts

CHANNELS = ("crew", "jobs")


def run_scenario(lab: Lab) -> str:
    device, first_author, second_author, _ = [lab.add_contact(f"member{index}", channels=CHANNELS) for index in range(4)]
    start_connected(lab.nodes)
    save_texts(first_author, "jobs", create_texts("old", 10))
    require_setup(poll_until(lambda: len(read_stream(device, None).texts) == 10, 10), "the device stream lacks the old posts")
    device.stop_process()
    if not IS_CONTROL:
        os.truncate(next(device.store_directory.glob("device-stream/*.order")), 0)
    device.start_process()
    wait_until_connected(lab.nodes)
    save_texts(second_author, "crew", create_texts("new", 5))
    require_setup(poll_until(lambda: len(read_stream(device, "crew").texts) == 5, 10), "the device lacks the new posts")
    before = read_stream(device, None)
    require_setup(len(set(before.texts)) == len(before.texts) == 15, f"before the kill, the device stream is {before.texts}")
    device.restart_process()
    resumed = read_stream(device, None, before.messages[-1]["cursor"])
    repeated_texts = [text for text, count in Counter(read_stream(device, None).texts).items() if count > 1]
    summary = f"a resume from the last cursor has {resumed.describe_result()}; a read from the start repeats {repeated_texts}"
    require_promise(not resumed.texts and not repeated_texts, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

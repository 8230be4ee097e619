#!/usr/bin/env python3
"""A device is killed, and restarts while one channel's files cannot be opened; its device stream delivers nothing of the other channels, even after that channel's last message.

Kind: hang
Trigger: rare fault
Promise: S18, O9
Got: For 30 s a read from the stream's last cursor had no message.
Cause: The replay of the order's records after its checkpoint read each of their messages again.
Fix: Take the scan position of an unopened log from the records, while their offsets are consecutive.
"""

import sys

from audit_client import post_text, wait_for_count
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, find_segment, poll_until, read_stream, require_promise, run_script


def run_scenario(lab: Lab) -> str:
    device, jobs_author, chat_author, *_ = [lab.add_contact(f"member{index}", channels=("jobs", "chat")) for index in range(5)]
    faults = DiskFaults(lab, device)
    start_connected(lab.nodes)
    post_text(jobs_author, "jobs", "first-job")
    wait_for_count(device, "jobs", 1)
    cursor = read_stream(device, None).messages[-1]["cursor"]
    device.kill_process()
    if not IS_CONTROL:
        faults.set_faults(["open"], list(find_segment(device, b"first-job").parent.iterdir()))
    device.start_process()
    post_text(chat_author, "chat", "question")
    is_delivered = poll_until(lambda: read_stream(device, None, cursor).texts == ["question"], 30)
    require_promise(is_delivered, f"after 30 s the device stream gives {read_stream(device, None, cursor).describe_result()}")
    faults.clear_faults()
    post_text(jobs_author, "jobs", "second-job")
    expected_texts = ["first-job", "question", "second-job"]
    poll_until(lambda: read_stream(device, None).texts == expected_texts, 60)
    summary = f"the device stream is {read_stream(device, None).texts}"
    require_promise(read_stream(device, None).texts == expected_texts and read_stream(device, None, cursor).texts == expected_texts[1:], summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

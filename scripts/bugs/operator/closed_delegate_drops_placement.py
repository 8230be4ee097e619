#!/usr/bin/env python3
"""A phone puts a photo offline and connects for a second; the photo then stays `stored` on a connected node until a restart.

Kind: hang
Trigger: plain use
Promise: A1: the node retries until the attachment is saved. A7: a lost holder is replaced.
Got: The attachment was `stored` after 40 s beside three idle laptops, and the node had logged a NullPointerException. The same exception drops the
  replacement of a holder that is stopped right after `baltic retire`, and the author then reports `saved` with that erased holder
  (attachment_holder_load.py 61 --tasks put,put,retire,retire,kill). The race is one of milliseconds, so this script makes several attempts.
Cause: Placement.updateDelegate reads the clock before setDelegate reads it again for nextRequestMillis. If it has advanced, no request is sent, and
  `candidates` lacks the delegate. If that link closes before the next poll, dropDelegate throws, after PlacementQueue has removed the placement.
  Release 0.2.0 read the clock once.
Fix: Add the candidate in setDelegate, and send the first request without a comparison of times.
"""

import os
import sys
import time

from attachment_support import get_attachment_status, put_attachment
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from operator_support import poll_condition, require_promise, run_case

ATTEMPT_COUNT = 15
SAVE_TIMEOUT_S = 40


def run_scenario(lab: Lab) -> str:
    """--control stays connected."""
    phone = lab.add_contact("phone", device_class="phone")
    for index in range(3):
        lab.add_contact(f"laptop{index}")
    start_connected(lab.nodes)
    for attempt_index in range(ATTEMPT_COUNT):
        phone.restart_process()
        wait_until_connected(lab.nodes)
        phone.set_online(False)
        reference = put_attachment(phone, os.urandom(100_000), wait="stored")["reference"]
        put_time = time.monotonic()
        phone.set_online(True)
        # The placement is polled each second from the put on.
        time.sleep(max(0, put_time + 1.5 - time.monotonic()))
        if not IS_CONTROL:
            phone.set_online(False)
            time.sleep(1.5)
            phone.set_online(True)
        wait_until_connected(lab.nodes)
        is_saved = poll_condition(lambda: get_attachment_status(phone, reference)["state"] == "saved", SAVE_TIMEOUT_S)
        exception_count = phone.log_path.read_text(errors="replace").count("NullPointerException")
        require_promise(
            is_saved,
            f"in attempt {attempt_index + 1}, the attachment is stored after {SAVE_TIMEOUT_S} s with {len(phone.get_status()['links'])} links;"
            f" the log has {exception_count} NullPointerException",
        )
    return f"all {ATTEMPT_COUNT} attachments are saved"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""Each read of one bad sector takes 30 s to fail; the device acknowledges no post in another channel, whose files are intact.

Kind: hang
Trigger: rare fault
Promise: S18, S10, S2
Got: With four devices online, a post in the other channel was still `stored` after 60 s.
Cause: LogVerifier runs one check at a time for all logs, and an acknowledgement waits for its log's opening check without a timeout.
The check of the bad segment reads the sector several times, and is repeated.
Fix: Start the check of an urgent log even while that of another log runs.
"""

import sys
import time

from audit_client import follow_channel, get_channel_path, post_text, wait_for_count
from bad_sector_support import add_bad_sector
from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import create_texts, find_segment, is_saved, poll_until, require_promise, run_script, save_texts

READ_DELAY_S = 30  # The default timeout of a SCSI command on Linux.
SAVE_TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}", channels=("jobs", "chat")) for index in range(4)]
    start_connected(lab.nodes)
    save_texts(author, "jobs", [text.ljust(1000, ".") for text in create_texts("job", 100)])
    post_text(author, "chat", "first")
    device.call_api("DELETE", get_channel_path("chat"))
    device.channels = ("jobs",)
    time.sleep(2)
    device.stop_process()
    add_bad_sector(lab, device, find_segment(device, b"job-00001"), 20_000)
    device.command_prefix.append(f"BAD_SECTOR_DELAY_S={0 if IS_CONTROL else READ_DELAY_S}")
    device.start_process()
    wait_until_connected(lab.nodes)
    time.sleep(3)
    follow_channel(device, "chat")
    start_time = time.monotonic()
    message_id = post_text(author, "chat", "second", wait="stored")
    wait_for_count(device, "chat", 2)
    require_promise(
        poll_until(lambda: is_saved(author, "chat", message_id), SAVE_TIMEOUT_S),
        f"the device has the post in the intact channel, but has not acknowledged it after {SAVE_TIMEOUT_S} s",
    )
    return f"the post was saved after {time.monotonic() - start_time:.0f} s"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

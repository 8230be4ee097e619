#!/usr/bin/env python3
"""One sector of a file in `store/device-stream/` is permanently unreadable, and the device stream never delivers a message again.

Kind: hang
Trigger: ordinary fault
Promise: S20, O2
Got: Every read of `GET /v1/messages` from the start got 500 store_failure for 45 s, and again after a restart, although each channel's log
is intact and readable. With `--checkpoint`, the sector is in `device-stream/checkpoint`, with the same result. A flipped bit at the same
offset (`--control`) only rebuilds the order.
Cause: DeviceStreamIndex.readRecords and readCheckpoint pass the IOException on, and DeviceStream.useLog opens the same files at each
retry. Only a failed checksum leads to resetOrder, so no timeout ends a read error, unlike for the channels' derived files.
Fix: After 10 s of read errors, treat the file as damaged: replace it and rebuild the order.
"""

import sys

from bad_sector_support import add_bad_sector
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected, wait_until_connected
from storage_support import create_texts, flip_bit, poll_until, read_stream, require_promise, require_setup, run_script, save_texts

TIMEOUT_S = 45


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    texts = create_texts("report", 20)
    save_texts(author, CHANNEL, texts)
    require_setup(poll_until(lambda: read_stream(device, None).texts == texts, 10), "the device stream is incomplete")
    device.stop_process()
    path = next(device.store_directory.glob("device-stream/" + ("checkpoint" if "--checkpoint" in sys.argv else "*.order")))
    if IS_CONTROL:
        flip_bit(path, 0)
    else:
        add_bad_sector(lab, device, path, 0)
    results = []
    for start_index in range(2):
        device.start_process()
        wait_until_connected(lab.nodes)
        texts.append(f"after-start-{start_index}")
        save_texts(author, CHANNEL, texts[-1:])
        is_complete = poll_until(lambda: read_stream(device, None).texts == texts, TIMEOUT_S)
        results.append(f"device stream: {read_stream(device, None).describe_result()}, channel: {read_stream(device).describe_result()}")
        if is_complete:
            break
        device.stop_process()
    require_promise(is_complete, f"{TIMEOUT_S} s after each of two starts: {results}")
    return str(results)


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""A holder returns after `forget-backlog` and repairs the damaged message; the device stream, read from its start, still reports it as `pruned` and never delivers it.

Kind: wrong answer
Trigger: rare fault
Promise: C13, O2
Got: The channel's stream had all 4 posts again. A new reader of the device stream got 410 `pruned` in place of the third, also after a
restart, although no retention policy exists and the device holds that message.
Cause: If StreamMerger has not ordered the message yet, it records a permanent gap in the device stream's order. The channel's stream
decides at each read, and so recovers.
Fix: Record the lost offset in the gap's entry, and let DeviceStream deliver the message at that position once it is readable.
"""

import sys
import time

from audit_client import post_text, read_texts_across_gaps, wait_for_condition, wait_for_count
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from operator_support import corrupt_text, poll_condition, require_promise, run_case, run_cli, stop_nodes, try_read_texts

TIMEOUT_S = 30


def run_scenario(lab: Lab) -> str:
    device, author, *_ = [lab.add_contact(f"member{index}") for index in range(4)]
    start_connected(lab.nodes)
    texts = [f"report-{index}" for index in range(4)]
    for text in texts:
        post_text(author, CHANNEL, text)
    wait_for_count(device, CHANNEL, len(texts))
    stop_nodes(lab.nodes)
    corrupt_text(device, texts[2].encode())
    start_connected([device, lab.add_contact("successor")])
    time.sleep(5)
    if not IS_CONTROL:
        require_condition(run_cli(device, "forget-backlog", CHANNEL).returncode == 0, "forget-backlog has failed")
        print(f"before the repair: {read_texts_across_gaps(device)}")
    author.start_process()
    wait_for_condition(lambda: try_read_texts(device) == texts, "the message is not repaired")
    device.stop_process()
    device.start_process()
    is_complete = poll_condition(lambda: read_texts_across_gaps(device) == texts, TIMEOUT_S)
    summary = f"the channel's stream has {try_read_texts(device)}, and the device stream {read_texts_across_gaps(device)}"
    require_promise(is_complete, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

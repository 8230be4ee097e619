#!/usr/bin/env python3
"""A sync fails during `baltic post`; the command reports only the error, although the post is published, so a repeat posts the text twice.

Kind: wrong answer
Trigger: rare fault
Promise: A26, A28, O21
Got: It prints "cannot sync ... (HTTP 500)" or "the disk is full (HTTP 507)" without a key. After a repeat, a follower has each text twice.
Cause: ApiClient.postPayload names its random key after a 503, but not after a 500 or a 507, whose outcome is unknown too.
Fix: Name the key after each status of 500 and above.
"""

import errno
import sys

from audit_client import post_text, read_texts, wait_for_condition
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from storage_support import DiskFaults, require_promise, run_script


def run_scenario(lab: Lab) -> str:
    author, reader, *_ = [lab.add_contact(f"laptop{index}") for index in range(4)]
    faults = DiskFaults(lab, author)
    start_connected(lab.nodes)
    post_text(author, CHANNEL, "initial")
    outputs = []
    for error_number in (errno.EIO, errno.ENOSPC):
        text = errno.errorcode[error_number]
        if not IS_CONTROL:
            faults.set_faults(["sync"], [author.store_directory / "*"], error_number)
        result = author.run_cli("post", CHANNEL, text)
        faults.clear_faults()
        outputs.append(result.stdout.strip())
        if result.returncode != 0 and "stored" not in result.stdout:
            wait_for_condition(lambda: author.run_cli("post", "--key", text, CHANNEL, text).returncode == 0, "the repeat is not saved")
    post_text(author, CHANNEL, "last")
    wait_for_condition(lambda: "last" in read_texts(reader, CHANNEL), "the reader lacks the last post")
    texts = read_texts(reader, CHANNEL)
    summary = f"a follower has {texts}, and the commands printed {outputs}"
    require_promise(len(texts) == len(set(texts)), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

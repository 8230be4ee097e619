#!/usr/bin/env python3
"""An author loses its store and recovers its posts; a retry of a keyed batch then never completes, and posts none of its new lines.

Kind: hang
Trigger: ordinary fault
Promise: O21, O22, O23
Got: Each retry of /lines, with two recovered lines and two new ones, got no reply, although timeout_ms was 5,000. The channel
    never got the new lines. The control run keeps the store.
Cause: Since 2814e219, Publisher.addPost adds no draft for a recovered message that is saved. PostTracker.Submission.storePost returns
    Outbox.containsPost, so it takes that repeat for a refusal and ends the batch. Only the callback of the last index completes the call.
Fix: Let addPost return whether it has accepted the post, and continue the batch by that result.
"""

import sys

from audit_client import get_channel_path, read_messages, read_texts, wait_for_count
from cluster import CheckError
from netlab import IS_CONTROL, Lab, LabNode
from order_support import JOBS, add_laptops, require_promise, run_script, start_current, wait_until_saved

LINES = ["job1", "job2", "job3", "job4"]
RECOVERED_COUNT = 2
RETRY_COUNT = 2


def send_lines(author: LabNode, lines: list[str]) -> int | str:
    """Returns the HTTP status, or the error of a request without a reply."""
    headers = {**author.get_authorization_header(), "Idempotency-Key": "import-1"}
    try:
        return author.send_request("POST", f"{get_channel_path(JOBS)}/lines?timeout_ms=5000", "\n".join(lines).encode(), headers).status
    except CheckError as error:
        return str(error)


def run_recovered_batch_retry_hangs(lab: Lab) -> str:
    author, *_ = laptops = add_laptops(lab, 4, (JOBS,))
    start_current(laptops)
    send_lines(author, LINES[:RECOVERED_COUNT])
    wait_for_count(author, JOBS, RECOVERED_COUNT)
    last_id = read_messages(author, JOBS)[-1]["id"]
    wait_until_saved(author, JOBS, last_id)
    author.stop_process()
    if not IS_CONTROL:
        author.erase_store()
    author.start_process()
    wait_for_count(author, JOBS, RECOVERED_COUNT)
    wait_until_saved(author, JOBS, last_id)

    results = [send_lines(author, LINES) for _ in range(RETRY_COUNT)]
    texts = read_texts(author, JOBS)
    summary = f"the retries returned {results}, and the channel has {texts}"
    require_promise(results == [200] * RETRY_COUNT and texts == LINES, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_recovered_batch_retry_hangs))

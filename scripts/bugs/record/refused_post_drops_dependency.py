#!/usr/bin/env python3
"""A device's syncs fail just as it loses its network, its post gets 500, and it is restarted; its next post in that channel overtakes an earlier saved post of another channel in every device stream.

Kind: wrong answer
Trigger: rare fault
Promise: O2, S6, B16
Got: the reader's device stream was [first-job, job, plan], although `plan` was saved before `job` was posted.
Cause: Publisher.addDraft calls PostOrder.recordPost before the outbox is durable, and the next maintenance writes `post-order`
to store/state. After the restart the outbox lacks the refused post, which alone carried the dependency on `plan`, but
PostOrder.updateFrontier keeps its postIndex, so getDependencies omits `plan`. A power loss between the two files' syncs, a
damaged outbox block, and a hot backup that copies `outbox` before `state` leave the same files.
Fix: Reset a channel's postIndex to 0 in updateFrontier when the stored frontier names a post that the log and the outbox
lack; or never trust a stored postIndex, which costs redundant dependencies in each channel's first post after a start.
"""

import sys
import time

from audit_client import get_channel_path, post_text, read_texts, wait_for_condition, wait_for_count, wait_until_current
from fault_support import DiskFaults
from netlab import IS_CONTROL, Lab, start_connected
from record_support import require_promise, run_reduced_case


def run_refused_post_drops_dependency(lab: Lab) -> str:
    """--control omits the failing syncs, so that the posts of the outage are stored."""
    author = lab.add_private_node("author", channels=("plans", "jobs", "chat"))
    reader = lab.add_private_node("reader", channels=("plans", "jobs"))
    contact = lab.add_contact("contact", device_class="phone", channels=("jobs",))
    plans_holders = [lab.add_private_node(f"plans-holder{index}", channels=("plans",)) for index in range(3)]
    faults = DiskFaults(lab, author)
    start_connected([contact, author, *plans_holders])
    time.sleep(3)  # The channel's links form, so that no replica is recruited.
    post_text(author, "jobs", "first-job")
    post_text(author, "plans", "plan")
    time.sleep(3)
    wait_until_current(author, "jobs")

    # An undetected outage: the author stays current, so it does not treat its posts as possible retries.
    author.host.add_filter("output", "oifname != lo drop")
    if not IS_CONTROL:
        faults.set_faults(["sync"], [f"{author.store_directory}/outbox*", f"{author.store_directory}/*.segment"])
    for channel in ("chat", "jobs"):  # The first failure makes the outbox unusable, so the second post is only in memory.
        response = author.send_request("POST", f"{get_channel_path(channel)}/messages?wait=stored", b"offline-post")
        assert response.status == (202 if IS_CONTROL else 500), f"the post in {channel} got {response.status}"
    time.sleep(3)
    for node in (author, *plans_holders):
        node.kill_process()
    faults.clear_faults()
    author.host.clear_filters()
    author.start_process()
    post_text(author, "jobs", "job", wait="stored")
    wait_for_condition(lambda: "job" in read_texts(contact, "jobs"), "the contact lacks `job`")
    author.stop_process()

    reader.start_process()
    wait_for_count(reader, "jobs", 2)
    time.sleep(3)
    assert read_texts(reader, "plans") == [], "the reader has got `plan` from a replica"
    read_texts(reader)
    plans_holders[0].start_process()
    wait_for_condition(lambda: {"plan", "job"} <= set(read_texts(reader)), "the device stream is incomplete")
    texts = read_texts(reader)
    require_promise(texts.index("plan") < texts.index("job"), f"the device stream has {texts}, but `plan` was saved before `job` was posted")
    return f"the device stream has {texts}"


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_refused_post_drops_dependency))

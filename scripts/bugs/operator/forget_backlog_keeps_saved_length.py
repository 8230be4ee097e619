#!/usr/bin/env python3
"""An author and all holders of its posts in one channel lose their disks; `forget-backlog` at the author never frees the readers of its next post.

Kind: hang
Trigger: rare fault
Promise: CHANGELOG.md: "Readers of both channels hold them until a holder returns. If every holder is lost, follow that channel at the
    author and run `baltic forget-backlog`."
Got: The author has posted offline in `jobs` and then in `crew`, and both posts were saved. After the loss it posts in `chat`, follows
    `jobs` and runs `forget-backlog`. Its `jobs` is `current`, and the reader still holds the post in `chat` after 100 s. In the control
    run the post in `jobs` is saved before the one in `crew` is made, and the reader delivers the post in `chat` after 60 s.
Cause: The post in `crew` has named an unsaved post, so LengthPublisher has published the saved length of `jobs` in a statement.
    ChannelCatchUp.forgetBacklog erases the evidence, but not LengthPublisher.maxLengths, which each start also reads again from that
    statement. DependencyAuditor.lacksSavedPosts therefore stays true, and the author signs no release.
Fix: Store the forgotten length of the own feed, and let lacksSavedPosts ignore the lengths up to it that were published before.
"""

import sys
import time

from audit_client import follow_channel, get_channel_path, get_progress, post_text, read_texts, wait_for_condition, wait_for_count
from cluster import require_condition
from netlab import IS_CONTROL, Lab, start_all, start_connected
from operator_support import add_phones, get_post_state, poll_condition, require_promise, run_case, run_cli, stop_nodes

CHANNELS = ("crew", "chat")
JOBS = "jobs"
RELEASE_TIMEOUT_S = 100  # The author signs a release once its feed has seemed complete for 60 s.


def run_scenario(lab: Lab) -> str:
    reader = lab.add_contact("reader", device_class="phone", channels=CHANNELS)
    survivors = [reader, *add_phones(lab, "survivor", 2, CHANNELS)]
    author, *holders = add_phones(lab, "phone", 3, (*CHANNELS, JOBS))
    holders.append(lab.add_contact("holder", device_class="phone", channels=(*CHANNELS, JOBS)))
    start_connected([author, *holders])
    post_text(author, JOBS, "first-job")
    author.set_online(IS_CONTROL)
    job_id = post_text(author, JOBS, "second-job", wait="saved" if IS_CONTROL else "stored")
    post_text(author, "crew", "remark", wait="stored")
    author.set_online(True)
    wait_for_condition(lambda: get_post_state(author, JOBS, job_id) == "saved", "the second job is not saved")
    for node in (author, *holders):
        node.call_api("DELETE", get_channel_path(JOBS))
    start_all(survivors)
    for survivor in survivors:
        wait_for_count(survivor, "crew", 1)
    time.sleep(3)  # The survivors receive the statements of `crew`.
    require_condition(read_texts(reader) == ["remark"], "the reader lacks the remark")
    stop_nodes([author, *holders])

    author.erase_store()
    author.channels = CHANNELS
    author.start_process()
    wait_for_count(author, "crew", 1)
    follow_channel(reader, JOBS)
    post_text(author, "chat", "after-loss")
    wait_for_count(reader, "chat", 1)
    require_condition(read_texts(reader) == ["remark"], "the reader does not hold the post in chat")
    follow_channel(author, JOBS)
    wait_for_condition(lambda: get_progress(author, JOBS)["syncState"] == "behind", "the author is not behind")
    require_condition(run_cli(author, "forget-backlog", JOBS).returncode == 0, "forget-backlog has failed")

    start_time = time.monotonic()
    is_delivered = poll_condition(lambda: "after-loss" in read_texts(reader), RELEASE_TIMEOUT_S)
    summary = (
        f"{time.monotonic() - start_time:.0f} s after forget-backlog, the author's jobs is {get_progress(author, JOBS)['syncState']};"
        f" the reader has {read_texts(reader)}, and holds {get_progress(reader, 'chat')['heldCount']} in chat"
    )
    require_promise(is_delivered, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

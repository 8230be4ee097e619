#!/usr/bin/env python3
"""A restored author has lost an unsaved private post and releases it; a follower that is no member of that channel still
holds all later posts of the author in a public channel.

Kind: hang
Trigger: ordinary fault
Promise: O2, O10, O11
Got: A member's device stream continues 60 s after the restore. The non-member's never does: heldCount stays 2 in `chat`,
whose stream has both posts. run_load.py (seed 9104, all features) ended with 199 held messages on each of two non-members.
Cause: The release has the surviving sequence number 0 (order/restored_release_skips_backup.py shows why) and names the
recovered head. StoreStreams.isUnreadable looks only at the surviving sequence number, so findDependency returns the
offset of that head. It is above the message at which the non-member's scan of the private channel has stopped for good.
Fix: Apply the test of isUnreadable to every offset that findDependency returns, the surviving heads included.
"""

import sys
import time

from audit_client import add_laptop, create_private_channel, follow_channel, get_progress, post_text, read_texts, wait_for_condition, wait_for_count
from netlab import IS_CONTROL, start_connected, wait_until_connected
from record_support import require_promise, run_reduced_case

CHAT = "chat"
RELEASE_TIMEOUT_S = 100
DELIVERY_TIMEOUT_S = 40
MAX_CONNECTION_COUNT = 15
CONNECTION_S = 5
OUTAGE_S = 1


def run_non_member_ignores_release(lab) -> str:
    """--control waits for the first private post to be saved before the first post in chat."""
    lab.add_contact("contact", channels=(CHAT,))
    author, member, non_member = [add_laptop(lab, name, (CHAT,)) for name in ("author", "member", "non-member")]
    start_connected(lab.nodes)
    channel = create_private_channel(author, "hr", [member])
    follow_channel(non_member, channel)
    non_member.pause_process()  # The first private post lacks its third holder meanwhile.
    post_text(author, channel, "private0", key="private0", wait="stored")
    if IS_CONTROL:
        non_member.resume_process()
        post_text(author, channel, "private0", key="private0")
    else:
        wait_for_count(member, channel, 1)
    post_text(author, CHAT, "chat0", key="chat0", wait="stored")
    non_member.resume_process()
    post_text(author, channel, "private0", key="private0")
    post_text(author, CHAT, "chat0", key="chat0")
    time.sleep(2)
    author.stop_process()
    snapshot = author.copy_store()
    author.start_process()
    post_text(author, channel, "private1")

    # A private post waits 8 s for its roster check after an outage. After 40 s of shorter connections, the public one is saved without it.
    author.set_online(False)
    post_text(author, channel, "lost", wait="stored")
    post_text(author, CHAT, "chat1", key="chat1", wait="stored")
    for _ in range(MAX_CONNECTION_COUNT):
        author.set_online(True)
        time.sleep(CONNECTION_S)
        if get_progress(author, CHAT)["unsavedCount"] == 0:
            break
        author.set_online(False)
        time.sleep(OUTAGE_S)
    post_text(author, CHAT, "chat1", key="chat1")
    author.kill_process()
    assert get_progress(member, channel)["messageCount"] == 2, "the private post has reached a member"
    author.restore_store(snapshot)
    author.start_process()
    wait_until_connected(lab.nodes)
    post_text(author, CHAT, "chat2")
    wait_for_condition(lambda: "chat2" in read_texts(member), "the member is not released", RELEASE_TIMEOUT_S)

    deadline = time.monotonic() + DELIVERY_TIMEOUT_S
    while "chat2" not in (texts := read_texts(non_member)) and time.monotonic() < deadline:
        time.sleep(1)
    require_promise(
        "chat2" in texts,
        f"{DELIVERY_TIMEOUT_S} s after the member's release, the non-member's device stream is {texts}, its stream of {CHAT} is"
        f" {read_texts(non_member, CHAT)}, and heldCount={get_progress(non_member, CHAT)['heldCount']}",
    )
    return f"the non-member's device stream is {texts}"


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_non_member_ignores_release))

#!/usr/bin/env python3
"""A damaged outbox block loses an unsigned post; an earlier private draft is then signed with a dependency on a later post.

Kind: wrong answer
Trigger: rare fault
Promise: S23, O2, B16
Got: the device stream is [job2, private], even on a reader that has both posts before its first read. A build before a3e34a26 passes.
Cause: the lost draft was the only post of jobs that named `private`. `job2` is saved while `private` awaits its roster check, and its
header claims a complete frontier without `private`. Publisher.precedesDraft therefore takes that head from getSavedHeads as the earlier
post, without comparing timestamps.
Fix: after a skipped block, a complete frontier is no proof that a head precedes a reloaded draft.
"""

import sys

from audit_client import create_private_channel, post_text
from netlab import IS_CONTROL, Lab
from order_support import JOBS, add_laptops, require_order, require_setup, run_script, start_current, wait_for_texts


def run_damaged_draft_reverses_order(lab: Lab) -> str:
    """--control leaves the outbox intact."""
    author, reader, *_ = laptops = add_laptops(lab, 4, (JOBS,))
    start_current(laptops)
    private_channel = create_private_channel(author, "hr", laptops[1:])
    post_text(author, private_channel, "welcome")
    post_text(author, JOBS, "job1")
    author.set_online(False)
    for channel, text in [(private_channel, "private"), (JOBS, "damaged-draft"), (JOBS, "job2")]:
        post_text(author, channel, text, wait="stored")
    author.stop_process()
    outbox_path = author.store_directory / "outbox"
    content = outbox_path.read_bytes()
    require_setup(content.count(b"damaged-draft") == 1, "the outbox lacks the draft to damage")
    if not IS_CONTROL:
        outbox_path.write_bytes(content.replace(b"damaged-draft", b"Damaged-draft"))
    author.start_process()
    wait_for_texts(reader, ["private"], private_channel)
    wait_for_texts(reader, ["job2"], JOBS)
    wait_for_texts(reader, ["private", "job2"])
    return f"the device stream is {require_order(reader, ['private', 'job2'])}"


if __name__ == "__main__":
    sys.exit(run_script(run_damaged_draft_reverses_order))

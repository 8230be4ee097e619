#!/usr/bin/env python3
"""A member pins an unsaved attachment, and then leaves and loses its disk; when another member arrives, the attachment is `saved` with two holders.

Kind: wrong answer
Trigger: ordinary fault
Promise: A1 ("`saved` once three other members have verified, synced and pinned it") and S18: "An acknowledgement counts only while its
    link is open, because the holder may return with another disk."
Got: A laptop and a phone pin the attachment, which stays `stored`. The phone is stopped and loses its `store/`. After its links have
    closed, a third member starts, and the attachment is `saved` while only two other members are online. The phone returns and is never
    asked again. In the control run the phone keeps its store.
Cause: The phone's receipt has come through the laptop. Placement.listReceipts keeps it while the link to the laptop is open, and the
    laptop's PinJobs.Job has ended, so it reports no change. Only the next request, after a backoff of up to 300 s, would remove it.
Fix: Drop relayed receipts when their delegate is dropped, as SaveTracker.retryBatches does for relayed acknowledgements.
"""

import os
import sys
import time

from attachment_requests import list_attachment_copies
from audit_client import add_laptop, get_channel_path, wait_for_condition
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, get_peer_ids, start_connected, wait_until_connected
from operator_support import add_phones, poll_condition, require_promise, run_case

STORED_DURATION_S = 40  # Lets the author's backoff exceed the start of the third member.
SAVE_TIMEOUT_S = 60


def run_scenario(lab: Lab) -> str:
    author = lab.add_contact("author")
    laptop = add_laptop(lab, "laptop")
    phone, third = add_phones(lab, "phone", 2, ())
    members = [laptop, phone, third]
    start_connected([author, laptop, phone])
    wait_for_condition(lambda: phone.id in get_peer_ids(laptop), "the laptop has no link to the phone")
    author.call_api("POST", f"{get_channel_path(CHANNEL)}/attachments?wait=stored", os.urandom(100_000))

    def is_saved() -> bool:
        return author.get_status()["attachments"]["unsavedCount"] == 0

    wait_for_condition(lambda: len(list_attachment_copies(members)) == 2, "two members have not pinned the attachment")
    time.sleep(STORED_DURATION_S)
    require_condition(not is_saved(), "the attachment is saved with two members")
    phone.stop_process()
    if not IS_CONTROL:
        phone.erase_store()
    wait_for_condition(lambda: phone.id not in get_peer_ids(author) | get_peer_ids(laptop), "a link to the phone is still open")
    third.start_process()
    is_saved_early = poll_condition(is_saved, 10)
    phone.start_process()
    wait_until_connected(lab.nodes)
    require_condition(poll_condition(is_saved, 300), "the attachment is not saved with three members")
    poll_condition(lambda: len(list_attachment_copies(members)) == 3, SAVE_TIMEOUT_S)
    copies = list_attachment_copies(members)
    summary = f"saved before the phone's return: {is_saved_early}; the other members' copies of the saved attachment are {copies}"
    require_promise(len(copies) == 3, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

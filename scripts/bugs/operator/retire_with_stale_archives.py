#!/usr/bin/env python3
"""Three laptops have unfollowed a channel earlier than its last holders; those are retired as documented, nobody copies the later posts, and they are lost.

Kind: loss
Trigger: plain use
Promise: P22, S12
Got: Each holder showed 0 under UNSAVED and was retired 60 s after the previous one, with five other laptops online. A new follower
then had 1 of 6 saved posts and was `current`.
Cause: ChannelDirectory.isScarce counts each laptop that archives the channel, whatever part of it that laptop has. Three outdated
archives therefore suppress the copy. ChannelTable.answerRecruit also refuses an ARCHIVE request if it has any part of the log.
Fix: Register a hash of the heads with each archive, and count only laptops with equal heads. Let an outdated archive accept.
"""

import sys
import time

from audit_client import get_channel_path, post_text, wait_for_count
from netlab import CHANNEL, IS_CONTROL, Lab, start_all, start_connected, wait_until_connected
from operator_support import check_retirement, read_unsaved_count, run_case, stop_nodes

RETIREMENT_INTERVAL_S = 60


def run_scenario(lab: Lab) -> str:
    early_members = [lab.add_contact(f"early{index}", channels=() if IS_CONTROL else (CHANNEL,)) for index in range(3)]
    author, *holders = crew = [lab.add_contact(f"crew{index}") for index in range(4)]
    start_connected(lab.nodes)
    texts = [f"report-{index}" for index in range(6)]
    post_text(author, CHANNEL, texts[0])
    for member in [] if IS_CONTROL else early_members:
        wait_for_count(member, CHANNEL, 1)
        member.call_api("DELETE", get_channel_path(CHANNEL))
        member.channels = ()
    time.sleep(5)
    for text in texts[1:]:
        post_text(author, CHANNEL, text)
    for member in crew:
        wait_for_count(member, CHANNEL, len(texts))
    for member in crew:
        member.call_api("DELETE", get_channel_path(CHANNEL))
    successors = [lab.add_contact(f"successor{index}", channels=()) for index in range(2)]
    start_all(successors)
    wait_until_connected(lab.nodes)
    for holder in holders:
        if unsaved_count := read_unsaved_count(holder):
            return f"status shows {unsaved_count} under UNSAVED, so {holder.name} is not retired"
        stop_nodes([holder])
        time.sleep(RETIREMENT_INTERVAL_S)
    return check_retirement(author, successors[0], texts)


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

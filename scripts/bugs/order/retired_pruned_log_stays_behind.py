#!/usr/bin/env python3
"""The holders of a wholly pruned channel are replaced with `baltic retire`; a new follower stays `behind` and holds another channel's post.

Kind: hang
Trigger: plain use
Promise: C8, C10, O10, R2; docs/replication.md: a retiring device hands over each log with its retention policy.
Got: Each `retire` prints "other members hold everything" and exits with 0. The reader then has syncState=behind and retentionDays=0 in
    jobs, and heldCount=1 in chat, after 45 s. In the control run one of the former holders stays online.
Cause: A log without messages has no head to acknowledge, so it counts as handed over (ChannelTable.handedOverArchives), and its policy and
    floors are copied to nobody. Only they can end the evidence of the pruned post that the header in chat names.
Fix: Let a retiring device recruit holders for an empty log that has a retention policy or floors.
"""

import sys
import time

from audit_client import get_channel_path, get_progress, post_text
from netlab import IS_CONTROL, Lab
from order_support import (
    BOTH_CHANNELS, CHAT, JOBS, add_laptops, add_member, add_phone, follow_offline, poll_condition, prune_after_two_days,
    read_stream_texts, require_promise, require_setup, run_script, set_retention, start_current, wait_for_texts,
)

TIMEOUT_S = 45


def run_retired_pruned_log_stays_behind(lab: Lab) -> str:
    author, *_ = laptops = add_laptops(lab, 4, BOTH_CHANNELS)
    replacements = [add_member(lab, f"replacement{index}", (CHAT,)) for index in range(3)]
    reader = add_phone(lab, "reader")
    start_current(laptops)
    post_text(author, JOBS, "job")
    post_text(author, CHAT, "chat")
    set_retention(lab, author, JOBS, 1)
    prune_after_two_days(lab, laptops, JOBS)
    start_current(replacements)
    for laptop in laptops[:-1] if IS_CONTROL else laptops:
        result = laptop.run_cli("retire")
        require_setup(result.returncode == 0, f"retire exited with code {result.returncode}: {result.stdout}")
        laptop.stop_process()

    follow_offline(reader, {JOBS: {}, CHAT: {}})
    wait_for_texts(reader, ["chat"], CHAT)
    time.sleep(3)  # Time to derive the evidence from the header.
    is_complete = poll_condition(lambda: read_stream_texts(reader) == ["chat"] and get_progress(reader, JOBS)["caughtUp"], TIMEOUT_S)
    floor = reader.call_api("GET", f"{get_channel_path(JOBS)}/floor").body.decode().strip()
    summary = (
        f"jobs has syncState={get_progress(reader, JOBS)['syncState']} and the floor {floor}, "
        f"chat has heldCount={get_progress(reader, CHAT)['heldCount']}"
    )
    require_promise(is_complete, f"{summary} after {TIMEOUT_S} s, for a post that retention has ended")
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_retired_pruned_log_stays_behind))

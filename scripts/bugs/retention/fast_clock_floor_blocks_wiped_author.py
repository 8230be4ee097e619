#!/usr/bin/env python3
"""One member posts with a clock that is 10 days ahead, retention empties the channel, and another author loses its store; its new posts must be saved and delivered.

Kind: loss
Trigger: rare fault

--control gives that member a correct clock. --few stays below the pruned sequence numbers.
"""

import sys
import time

from audit_client import DAY_S, add_laptop, get_progress, post_text, read_texts, run_authority_command, set_clock_offset, wait_for_condition, wait_for_count
from cluster import CheckError
from netlab import CHANNEL, IS_CONTROL, run_case, start_connected


def run_retention_wrong_clock(lab) -> str:
    contact = lab.add_contact("contact")
    author, reader, holder, skewed = [add_laptop(lab, name, (CHANNEL,)) for name in ("author", "reader", "holder", "skewed")]
    correct_nodes = [contact, author, reader, holder]
    set_clock_offset(skewed, 0 if IS_CONTROL else 10 * DAY_S)
    start_connected(lab.nodes)
    run_authority_command(lab, author, "channel", "set-retention", CHANNEL, "--days", "1")
    post_text(skewed, CHANNEL, "skewed")
    wait_for_count(author, CHANNEL, 1)
    skewed.stop_process()
    for index in range(5):
        post_text(author, CHANNEL, f"old{index}")
    time.sleep(20)  # The first pruning run records the holding time.
    for node in correct_nodes:
        node.stop_process()
        set_clock_offset(node, 2 * DAY_S)
    start_connected(correct_nodes)
    wait_for_condition(lambda: all(get_progress(node, CHANNEL)["floorOffset"] == 6 for node in correct_nodes), "the channel is not pruned")
    author.stop_process()
    author.erase_store()
    author.start_process()
    wait_for_condition(lambda: get_progress(author, CHANNEL)["caughtUp"], "the author is not current")
    expected_texts = [f"new{index}" for index in range(2 if "--few" in sys.argv else 8)]
    for text in expected_texts:
        post_text(author, CHANNEL, text, wait="stored")
    try:
        wait_for_condition(lambda: read_texts(reader, CHANNEL) == expected_texts and not get_progress(author, CHANNEL)["unsavedCount"], "", 70)
    except CheckError:
        progress = get_progress(author, CHANNEL)
        raise CheckError(
            f"after 70 s the reader is {get_progress(reader, CHANNEL)['syncState']} with {read_texts(reader, CHANNEL)}, expected {expected_texts}; "
            f"the author has savedCount={progress['savedCount']} unsavedCount={progress['unsavedCount']}"
        ) from None
    return f"the reader has {expected_texts}"


if __name__ == "__main__":
    sys.exit(run_case(run_retention_wrong_clock))

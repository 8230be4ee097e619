#!/usr/bin/env python3
"""One bit flips in an author's own message that its peers have pruned; its next post gives the readers of every other
follower 410 `pruned`, although they have missed nothing.

Kind: wrong answer
Trigger: ordinary fault
Promise: R7, R9, O1 (docs/promises.md: a member's damaged disk costs the others "a delay")
Got: A reader that is at the end of an intact device's stream gets [<pruned>, 'next']. In run_load.py, seed 9205, six following
readers got it at once.
Cause: The intact prefix before the lost message stays a head of the author's feed, so OwnFeed.appendPosts makes the next post
depend on it as on a fork. At each peer, FeedMatcher.mergesUnheldBranch takes that pruned ancestor for a branch that it never had.
Fix: Name no head that only damage has cut from a chain whose floor the log knows, or check the dependency against the tombstones.
"""

import sys

from audit_client import read_messages, read_texts_across_gaps, wait_for_condition
from netlab import CHANNEL, Lab
from pruned_damage_doubles_history import create_repaired_author
from retention_support import post_texts, require_promise, run_script


def run_scenario(lab: Lab) -> str:
    """--control omits the damage."""
    author, peer = create_repaired_author(lab)
    cursor = read_messages(peer, CHANNEL)[-1]["cursor"]
    post_texts(author, ["next"])
    wait_for_condition(lambda: "next" in read_texts_across_gaps(peer, CHANNEL, cursor), "the peer lacks the next post")
    texts = read_texts_across_gaps(peer, CHANNEL, cursor)
    require_promise(texts == ["next"], f"after the last message, the peer's reader gets {texts}")
    return f"after the last message, the peer's reader gets {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""Four devices are online and one follows with `since`; posts of an author that was once restored from a backup are never saved.

Kind: hang
Trigger: ordinary fault
Promise: S2, S9, O26
Got: the post is `stored` after 65 s.
Cause: The fetch of the hidden history fails like that in lowered_since_misses_fork.py, so the floor stays open.
"""

import sys

from lowered_since_misses_fork import add_since_follower, create_forked_feed
from netlab import IS_CONTROL, Lab
from retention_support import DELIVERY_TIMEOUT_S, get_post_status, poll_until, post_texts, require_promise, run_script, stop_members


def run_scenario(lab: Lab) -> str:
    """--control omits the restore."""
    author, *_, retired = create_forked_feed(lab, not IS_CONTROL)
    add_since_follower(lab, author)
    stop_members(retired)
    (message_id,) = post_texts(author, ["last"], wait="stored")
    is_saved = poll_until(lambda: get_post_status(author, message_id)["state"] == "saved", DELIVERY_TIMEOUT_S)
    require_promise(is_saved, f"the post is not saved after {DELIVERY_TIMEOUT_S:.0f} s, with 4 devices online")
    return "the post is saved"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

#!/usr/bin/env python3
"""An author loses its store, and reports a recovered post as `saved`; a repeat of that post makes it `stored` again.

Kind: wrong answer
Trigger: ordinary fault
Promise: O19, S14, S15
Got: The repeat returns state=stored, and GET of the id and /v1/posts?state=stored agree for as long as the author is offline.
    The control run keeps the store.
Cause: Publisher.addPost recognized a repeat only by the outbox, which does not know a recovered message. It added a draft,
    and a post in the outbox is unsaved.
Fix: A repeat of a message that the log has, and that holders of it or of a successor cover, adds no draft.
"""

import json
import sys

from audit_client import get_channel_path, post_text, wait_for_count
from netlab import IS_CONTROL
from order_support import JOBS, add_laptops, get_post_state, require_promise, run_script, start_current, wait_until_saved


def run_repeat_after_store_loss(lab) -> str:
    author, *_ = laptops = add_laptops(lab, 4, (JOBS,))
    start_current(laptops)
    message_id = post_text(author, JOBS, "job", key="job-1")
    author.stop_process()
    if not IS_CONTROL:
        author.erase_store()
    author.start_process()
    wait_for_count(author, JOBS, 1)
    wait_until_saved(author, JOBS, message_id)
    author.set_online(False)

    path = f"{get_channel_path(JOBS)}/messages?wait=stored"
    reply = json.loads(author.call_api("POST", path, b"job", {"Idempotency-Key": "job-1"}).body)
    state = get_post_state(author, JOBS, message_id)
    listed_posts = json.loads(author.call_api("GET", "/v1/posts?state=stored").body)["posts"]
    summary = f"the repeat is {reply['state']}, the post is {state}, and {len(listed_posts)} posts are listed as stored"
    require_promise((reply["id"], reply["state"], state, listed_posts) == (message_id, "saved", "saved", []), summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_repeat_after_store_loss))

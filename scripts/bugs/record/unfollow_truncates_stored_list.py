#!/usr/bin/env python3
"""A channel is unfollowed while a client reads GET /v1/posts?state=stored; the list ends without that channel's remaining posts.

Kind: wrong answer
Trigger: plain use
Promise: S14
Got: 70 of 100 posts, and then a null `next` (4 of 4 runs). In run_load.py, seed 9604, a single response omitted two posts.
Cause: StoredPostReader sorts and resumes by formatChannel, which is the name of a followed channel and the hexadecimal id of any other.
The id sorts before the name in the position. StoredPostsReader resumes in the same way between the parts of one response.
"""

import json
import sys

from audit_client import get_channel_path, post_text
from cluster import require_condition
from netlab import IS_CONTROL, Lab
from record_support import require_promise, run_reduced_case

CHANNEL = "team"
POST_COUNT = 100


def run_unfollow_truncates_stored_list(lab: Lab) -> str:
    """--control keeps following the channel."""
    author = lab.add_contact("author", channels=[CHANNEL])
    author.start_process(offline=True)
    expected_ids = [post_text(author, CHANNEL, "x" * 60_000, wait="stored") for _ in range(POST_COUNT)]
    page = json.loads(author.call_api("GET", "/v1/posts?state=stored").body)
    require_condition(page["next"], "the first page has no next")
    listed_ids = [post["id"] for post in page["posts"]]
    if not IS_CONTROL:
        author.call_api("DELETE", get_channel_path(CHANNEL))
    while page["next"]:
        page = json.loads(author.call_api("GET", f"/v1/posts?state=stored&after={page['next']}").body)
        listed_ids += [post["id"] for post in page["posts"]]
    summary = f"the pages list {len(listed_ids)} of {POST_COUNT} unsaved posts"
    require_promise(listed_ids == expected_ids, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_unfollow_truncates_stored_list))

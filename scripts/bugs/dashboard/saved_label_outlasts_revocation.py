#!/usr/bin/env python3
"""All holders of a saved post are revoked while the dashboard is open; the node reports the post as `stored` again, but the page keeps the label "saved".

Kind: wrong answer
Trigger: ordinary fault
Promise: S1, A29
Got: 15 s after GET /v1/channels/crew/messages/ID answers `stored`, the page shows "saved" beside "Posts that are not yet saved: 1". After a reload it shows "not yet saved".
Cause: fetchStates in dashboard-messages.js never asks again for a message whose state was `saved`, and GET /v1/posts?channel&last lists only posts that have never been saved.
Fix: Clear statesById when the status's unsavedCount exceeds the listed posts, or when its revoked list changes.
"""

from __future__ import annotations

import subprocess

from cluster import Cluster
from dashboard_support import Browser, Verdict, call_json, get_channel_path, poll_condition, require_setup, run_script

POST_TEXT = "gate 4 is open"


def run_scenario(cluster: Cluster, browser: Browser, is_control: bool) -> Verdict:
    author, *holders = cluster.start_nodes([["crew"]] * 4)
    browser.open_dashboard(author, "crew")
    require_setup(lambda: browser.is_enabled("#post-button"), "the Post button is enabled")
    browser.submit_post(POST_TEXT)
    require_setup(lambda: browser.get_state(POST_TEXT) == "saved", "the page shows the post as saved")
    message_id = call_json(author, "GET", f"{get_channel_path('crew')}/history")["messages"][0]["id"]

    for holder in holders:
        command = [str(cluster.launcher), "device", "revoke", "--deployment", str(cluster._authority_directory), holder.id]
        author.call_api("POST", "/v1/revocations", subprocess.run(command, capture_output=True, check=True).stdout)
    path = f"{get_channel_path('crew')}/messages/{message_id}"
    require_setup(lambda: call_json(author, "GET", path)["state"] == "stored", "the node reports the post as stored")
    if is_control:
        browser.reload_page()
    poll_condition(lambda: browser.get_state(POST_TEXT) not in (None, "", "saved"), 15)
    state = browser.get_state(POST_TEXT)
    return state != "saved", f"the API answers 'stored'; the page shows {state!r} and {browser.get_text('#unsaved-total')!r}"


if __name__ == "__main__":
    run_script(run_scenario)

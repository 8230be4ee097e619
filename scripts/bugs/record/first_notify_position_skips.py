#!/usr/bin/env python3
"""`baltic notify` has run once and reported nothing, and its device then loses its store; a new message is never reported, nor is a gap.

Kind: wrong answer
Trigger: ordinary fault
Promise: docs/budgets.md: each new message's id is reported at least once, and `gap` is true if messages may have gone unreported.
Got: 2 of 3 new ids were unreported, and `gap` was false (3 of 3 runs).
Cause: NotifyCommand stores its first position as `after=messageCount`, and only its first notification replaces that by a cursor. An offset is
not verified (docs/promises.md, "Resuming by offset"), and the new log has new messages at or below it.
Fix: Store a cursor from the start.
"""

from __future__ import annotations

import json
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

from audit_client import post_text, wait_for_count
from cluster import require_condition
from netlab import CHANNEL, IS_CONTROL, Lab, add_base_nodes, start_connected
from record_support import require_promise, run_reduced_case

OLD_POST_COUNT = 3
bodies: list[dict[str, Any]] = []


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        bodies.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(204)
        self.end_headers()


def run_first_notify_position_skips(lab: Lab) -> str:
    """--control keeps the store."""
    nodes = add_base_nodes(lab)
    contact, author, _, member = nodes
    start_connected(nodes)
    for index in range(OLD_POST_COUNT):
        post_text(author, CHANNEL, f"old {index}")
    wait_for_count(member, CHANNEL, OLD_POST_COUNT)
    with member.host.enter_namespace():
        server = HTTPServer(("127.0.0.1", 0), WebhookHandler)
    threading.Thread(target=server.serve_forever, daemon=True).start()

    def run_notify() -> None:
        result = member.run_cli("notify", CHANNEL, "--once", "--webhook", f"http://127.0.0.1:{server.server_port}/")
        require_condition(result.returncode == 0, f"notify exited with code {result.returncode}: {result.stdout}")

    run_notify()
    member.kill_process()
    if not IS_CONTROL:
        member.erase_store()
    new_ids = [post_text(contact, CHANNEL, "new 0", wait="stored")]
    member.start_process(offline=True)
    new_ids.append(post_text(member, CHANNEL, "new 1", wait="stored"))
    new_ids.append(post_text(nodes[2], CHANNEL, "new 2", wait="stored"))
    member.set_online(True)
    wait_for_count(member, CHANNEL, OLD_POST_COUNT + len(new_ids))
    run_notify()
    missing_ids = set(new_ids) - {post_id for body in bodies for post_id in body["ids"]}
    has_gap = any(body["gap"] for body in bodies)
    summary = f"{len(missing_ids)} of {len(new_ids)} new ids are unreported; gap={has_gap}"
    require_promise(has_gap or not missing_ids, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_reduced_case(run_first_notify_position_skips))

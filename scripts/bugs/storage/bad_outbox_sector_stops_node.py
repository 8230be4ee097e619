#!/usr/bin/env python3
"""The only online holder has one bad sector in `outbox` and one in `state`; it does not start, so its intact log reaches nobody.

Kind: promise
Trigger: ordinary fault
Promise: S3, S23
Got: `node run` exited, and a new follower got 0 of 20 saved posts.
Cause: The store opens only after it has replayed both files, and a read error fails that replay.
Fix: Open the store read-only. A new post could overtake those in the unreadable sector, so it is refused.
"""

import sys

from audit_client import post_text
from bad_sector_support import add_bad_sector, try_post
from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
from storage_support import create_texts, poll_until, read_stream, require_promise, run_script, save_texts, stop_nodes, try_start


def run_scenario(lab: Lab) -> str:
    holder, reader, *others = [lab.add_contact(f"member{index}") for index in range(5)]
    start_connected([holder, *others])
    texts = create_texts("report", 20)
    save_texts(holder, CHANNEL, texts)
    stop_nodes([holder, *others])
    for name in ("outbox", "state"):
        reader.start_process()
        if not IS_CONTROL:
            add_bad_sector(lab, holder, holder.store_directory / name, 0)
        require_promise(try_start(holder), f"the node does not start with a bad sector in {name}")
        poll_until(lambda: read_stream(reader).texts == texts, 60)
        require_promise(read_stream(reader).texts == texts, f"with a bad sector in {name}, a follower has {read_stream(reader).texts}")
        if not IS_CONTROL:
            outcome = try_post(holder, CHANNEL, "refused")
            require_promise(outcome.startswith("5"), f"with a bad sector in {name}, a post is {outcome}, expected a refusal")
            failure = holder.get_status()["storage"]["recentFailure"]
            require_promise(f"'{name}' is unreadable" in str(failure), f"recentFailure is {failure!r}, expected it to name {name}")
        holder.stop_process()
        holder.command_prefix = []  # The sector is readable again.
        holder.start_process()
        texts.append(f"after-{name}")
        post_text(holder, CHANNEL, texts[-1], wait="stored")
        poll_until(lambda: read_stream(reader).texts == texts, 60)
        require_promise(read_stream(reader).texts == texts, f"after the repair of {name}, a follower has {read_stream(reader).texts}")
        stop_nodes([holder, reader])
        reader.erase_store()
    return f"a follower has all {len(texts)} posts in order"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

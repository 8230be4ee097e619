#!/usr/bin/env python3
"""One unreadable sector in identity/private-channels/ID; that member never posts or acknowledges in the private channel again.

Kind: hang
Trigger: ordinary fault
Promise: K1, promise 1 (a crew of two gets `saved`)
Got: The store is intact, has every statement and key, and the channel is readable. Each post of the member gets 500
    store_failure for 40 s, also after it follows the channel again, as the log's warning advises. It acknowledges nothing
    either, so with four devices the other member's post stays `stored`. A holder that does not follow is affected likewise.
Cause: RosterFiles.readContents throws for every IOException, and both StatementCopy.restoreStatements and RosterFiles.writeFile
    begin with it, so the file is never replaced. The same file with damaged bytes is replaced at once.
Fix: After repeated read errors, rename the file and write a new one from the store's statements and keys.
"""

import sys

from audit_client import add_laptop, create_private_channel, follow_channel, post_text, wait_until_current
from bad_sector_support import add_bad_sector, post_until_saved, try_post
from netlab import IS_CONTROL, Lab, start_connected
from storage_support import require_promise, run_script


def run_bad_roster_sector(lab: Lab) -> str:
    lab.add_contact("contact", channels=())
    administrator, member, _ = (add_laptop(lab, name) for name in ("administrator", "member", "holder"))
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [member])
    post_text(member, channel, "first")
    member.stop_process()
    (path,) = (member.data_directory / "identity" / "private-channels").glob("?" * 16)
    if not IS_CONTROL:
        add_bad_sector(lab, member, path, 0)
    member.start_process()
    follow_channel(member, channel)
    wait_until_current(member, channel)
    results = post_until_saved(member, channel, 40)
    other_result = try_post(administrator, channel, "other")
    summary = f"the member's {len(results)} posts: {sorted(set(results))}; the administrator's post: {other_result}"
    require_promise(results[-1] == "saved", summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_bad_roster_sector))

#!/usr/bin/env python3
"""Retention has pruned a restored author's branches, and a returning member still holds the longer one; a new follower gets that
branch and the merging post from it, and is not told of the pruned posts between them.

Kind: wrong answer
Trigger: ordinary fault
Promise: B16, R7, O26 (docs/retention.md: a reader from the start is told "of a gap within an author's messages")
Got: [base0, base1, main0, main1, main2, recent0, recent1, recent2] without 410 `pruned`. The returning member's stream has one.
Cause: Not established. The returning member has the floor of FloorSelector.addBranchFloor.
"""

import sys

from audit_client import GAP_MARKER
from kept_branch_follows_merge import BASE_TEXTS, read_new_follower_streams
from netlab import Lab
from retention_support import require_promise, run_script


def run_scenario(lab: Lab) -> str:
    """--control omits the restore."""
    streams = read_new_follower_streams(lab, side_count=2, main_count=3)
    silent = [texts for texts in streams if BASE_TEXTS[-1] in texts and "side0" not in texts and GAP_MARKER not in texts]
    summary = f"{len(silent)} of {len(streams)} streams omit the side branch without notice; example: {(silent or streams)[0]}"
    require_promise(not silent, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

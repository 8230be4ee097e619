#!/usr/bin/env python3
"""A user creates a 65th open invite, or accepts a ninth, and gets 500 internal_error in place of the documented 429 overloaded.

Kind: promise
Trigger: plain use
Promise: B18, M8, A9, A17 ("A device with 64 open offers, or 8 accepted ones, refuses another with `overloaded`")
Got: 500 internal_error without Retry-After, with the name of an exception class. The 64th offer (--control) gets 200.
Cause: Nothing converts Invites' TooManyInvitesException into a BalticException, so the library passes it on as it is.
Fix: Convert it to Reason.OVERLOADED in BalticNode.createInvite and acceptInvite.
"""

from __future__ import annotations

import sys

from cluster import require_condition
from netlab import IS_CONTROL, Lab, run_case
from network_support import guard_setup

MAX_OPEN_OFFER_COUNT = 64


def run_invite_limit(lab: Lab) -> str:
    with guard_setup():
        phone = lab.add_private_node("phone")
        phone.start_process()
        for _ in range(MAX_OPEN_OFFER_COUNT - IS_CONTROL):
            phone.call_api("POST", "/v1/invites")
        response = phone.send_request("POST", "/v1/invites")
    summary = f"the last offer gets {response.status} with Retry-After {response.retry_after}: {response.body[:120]!r}"
    require_condition(response.status == 200 if IS_CONTROL else response.status == 429 and response.retry_after, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_invite_limit))

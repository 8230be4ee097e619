#!/usr/bin/env python3
"""A member is offline while the administrator adds another and is later revoked; the added one reports `removed`, although nobody has removed it.

Kind: wrong answer
Trigger: plain use
Promise: K2, K4, K5, K9 (nobody has removed the added member, and both members are online)
Got: The returning member lists the added one as a former member and withholds the key of its saved post. The added member has
    access=removed, and its own post gets 403. The control run keeps the first member online for the addition.
Cause: Since e40f70d6, Attestations.findAttestedMembers follows only the chains from the own attestation. A link compares revocations
    before statements, so a returning member attests its old roster, however long before the revocation the addition had spread.
Fix: device revoke first signs the additions that its node has (AuthorityAttestations). If that node lacks the addition,
    nothing distinguishes it from a late one: the device reports awaiting_administrator until an appointment.
"""

import json
import sys
from functools import partial

from access_support import (
    READ_TIMEOUT_S, add_devices, add_laptop, connect_nodes, describe_channel, poll_condition, require_promise, run_bug, send_post, wait_for_texts,
    wait_until_confirmed,
)
from audit_client import (
    create_private_channel, follow_channel, get_progress, get_roster, post_text, read_texts, run_authority_command, set_membership,
    wait_for_count,
)
from netlab import IS_CONTROL, Lab, start_connected


def run_revocation_splits_members(lab: Lab, revoker_name: str) -> str:
    contact, administrator, absent, added, *_ = add_devices(lab, "contact", "administrator", "absent", "added", "holder0", "holder1")
    start_connected(lab.nodes)
    channel = create_private_channel(administrator, "hr", [absent])
    wait_until_confirmed(administrator, channel, [absent])
    absent.set_online(IS_CONTROL)
    set_membership(administrator, channel, added, True)
    follow_channel(added, channel)
    wait_until_confirmed(administrator, channel, [added])
    post_text(administrator, channel, "first")
    wait_for_texts(added, channel, ["first"])
    administrator.kill_process()
    if revoker_name == "contact":  # It has the addition only if it is a replica of the channel.
        is_attested = bool(json.loads(contact.call_api("GET", f"/v1/attestation-requests/{administrator.id}").body)["requests"])
        revoker = contact
    else:
        is_attested = revoker_name == "added"
        revoker = added if is_attested else add_laptop(lab, revoker_name)
        if not is_attested:
            revoker.start_process()
            connect_nodes([contact, revoker])
    run_authority_command(lab, revoker, "device", "revoke", administrator.id)

    connect_nodes([node for node in lab.nodes if node is not administrator])
    wait_for_count(absent, channel, 1)
    post_text(absent, channel, "second")
    wait_for_count(added, channel, 2)
    if not is_attested and not IS_CONTROL:
        is_reported = poll_condition(lambda: get_progress(added, channel)["access"] == "awaiting_administrator", READ_TIMEOUT_S)
        require_promise(is_reported, f"the unattested member has {describe_channel(added, channel)}")
        require_promise(send_post(added, channel, "refused").status == 403, "the unattested member's post did not get 403")
        run_authority_command(lab, absent, "channel", "set-administrator", channel, absent.id)
        set_membership(absent, channel, added, True)
        poll_condition(lambda: get_progress(added, channel)["access"] == "readable", READ_TIMEOUT_S)
    status = send_post(added, channel, "third").status
    is_delivered = poll_condition(lambda: read_texts(added, channel) == ["first", "second", "third"], READ_TIMEOUT_S)
    summary = (
        f"the added member's post got {status}, and it reads {read_texts(added, channel)}, {describe_channel(added, channel)};"
        f" is_attested={is_attested}; in the other member's roster is_member={added.id in get_roster(absent, channel)['members']}"
    )
    require_promise(status == 200 and is_delivered, summary)
    return summary


if __name__ == "__main__":
    for name in ("added", "newcomer", "contact"):
        if exit_code := run_bug(partial(run_revocation_splits_members, revoker_name=name)):
            sys.exit(exit_code)

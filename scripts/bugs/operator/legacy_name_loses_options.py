#!/usr/bin/env python3
"""A channel of release 0.1.0 has a name that begins with a no-break space; after a restart its `since` and its pause apply to the channel without that space, which then fetches nothing.

Kind: wrong answer
Trigger: plain use
Promise: C19, P16
Got: After the restart the paused channel had priority `normal` and since=0, and the other channel had `paused` and the `since`.
Cause: NodeConfiguration.parseOptionLine splits at any horizontal white space, which includes U+00A0, although ChannelNames.checkExactName allows that at the start of a name.
Fix: Split at ASCII spaces and tabs only.
"""

import json
import sys

from audit_client import follow_channel, get_channel_path, get_progress
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode
from operator_support import get_launcher, require_promise, run_case

LEGACY_NAME = CHANNEL + "\u00a0" if IS_CONTROL else "\u00a0" + CHANNEL


def get_options(node: LabNode) -> list[tuple[str, int]]:
    """Returns the priority and `since` of LEGACY_NAME, and those of CHANNEL."""
    return [
        (get_progress(node, channel)["priority"], json.loads(node.call_api("GET", f"{get_channel_path(channel)}/floor").body)["since"])
        for channel in (LEGACY_NAME, CHANNEL)
    ]


def run_legacy_name_loses_options(lab: Lab) -> str:
    new_launcher, lab.launcher = lab.launcher, get_launcher("BALTIC_OLD")
    laptop = lab.add_contact("laptop")
    laptop.start_process()
    follow_channel(laptop, LEGACY_NAME)
    laptop.stop_process()
    lab.launcher = new_launcher
    laptop.start_process()
    follow_channel(laptop, LEGACY_NAME, priority="paused", since=1_700_000_000_000)
    expected_options = get_options(laptop)
    laptop.stop_process()
    laptop.start_process()
    options = get_options(laptop)
    summary = f"the options of the two channels were {expected_options} before the restart, and {options} after it"
    require_promise(options == expected_options, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_legacy_name_loses_options))

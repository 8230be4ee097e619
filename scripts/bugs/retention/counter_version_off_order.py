#!/usr/bin/env python3
"""An application numbers its policies 1, 2 and turns retention off; when an old holder returns, a follower gets ended messages after their successor.

Kind: wrong answer
Trigger: plain use
Promise: promise 3
Got: the stream is later, old0, ..., old4.
Cause: RetentionProof.hasEnded takes the version of a policy with 0 days for the time at which retention was turned off. Only the
  command line signs such versions; RetentionPolicies.signPolicy requires only that one exceeds the previous version.
  The same happens with the command line if the operator's clock is behind.
Fix: if the version is not a plausible time, prefer order, as for an extended period.
"""

import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

from audit_client import DAY_S, get_channel_path, get_time_ms, read_texts, wait_for_condition, wait_until_current
from netlab import CHANNEL, IS_CONTROL, Lab, LabNode
from retention_support import (
    PRUNER_DELAY_S, add_members, advance_clocks, create_texts, get_floor, poll_until, post_texts, require_promise, run_script,
    start_members, stop_members, wait_for_floor, wait_for_texts,
)

OLD_TEXTS = create_texts("old")
ABSENCE_DAY_COUNT = 2


def apply_policy(lab: Lab, nodes: Sequence[LabNode], day_count: int, version: int) -> None:
    """Signs a policy with the library, applies it at nodes[0], and waits until all nodes report it."""
    directories = [lab.launcher.parent.parent / "lib", lab.launcher.parent / "baltic-cli/target/baltic/lib"]
    command = ["java", "-cp", ":".join(f"{directory}/*" for directory in directories), str(Path(__file__).with_name("SignPolicy.java"))]
    policy = subprocess.check_output([*command, str(lab.directory / "authority"), CHANNEL, str(day_count), str(version)])
    nodes[0].call_api("POST", f"{get_channel_path(CHANNEL)}/retention", policy)
    for node in nodes:
        wait_for_condition(lambda: get_floor(node)["retentionVersion"] == version, f"{node.name} lacks version {version}")


def run_scenario(lab: Lab) -> str:
    *members, holder, reader = add_members(lab, "author", "second", "third", "fourth", "holder", "reader")
    start_members(lab, *members, holder)
    post_texts(members[0], OLD_TEXTS)
    wait_for_texts([holder], OLD_TEXTS)
    apply_policy(lab, [*members, holder], 1, 1)
    stop_members(holder)
    time.sleep(PRUNER_DELAY_S)
    stop_members(*members)
    advance_clocks(lab, ABSENCE_DAY_COUNT)
    start_members(lab, *members)
    wait_for_floor(members, len(OLD_TEXTS))
    post_texts(members[0], ["later"])
    start_members(lab, reader)
    wait_for_texts([reader], ["later"])
    wait_until_current(reader, CHANNEL)
    apply_policy(lab, [*members, reader], 0, get_time_ms() + ABSENCE_DAY_COUNT * DAY_S * 1000 if IS_CONTROL else 2)
    start_members(lab, holder)
    poll_until(lambda: len(read_texts(reader, CHANNEL)) > len(OLD_TEXTS), 20)
    texts = read_texts(reader, CHANNEL)
    require_promise(texts == ["later"], f"the stream of one author is {texts}")
    return f"the stream is {texts}"


if __name__ == "__main__":
    sys.exit(run_script(run_scenario))

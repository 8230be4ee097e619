#!/usr/bin/env python3
"""An application keeps the complete futures of readHistory(...).thenApply(count); each retains its whole page.

Kind: promise
Trigger: plain use
Promise: S26
Got: 1,000 futures of an Integer retain over 200 MiB. In the control, they are stages of an ordinary future of the same page.
Cause: GuardedFuture.root is never cleared, so every stage references the node's future and its result.
Fix: Reference the root weakly, or clear the reference once the stage is complete.
"""

from __future__ import annotations

import sys

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import Cluster

MAX_GROWTH_MEBIBYTES = 50


def run_scenario(cluster: Cluster) -> str:
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 3)
    program = JavaProgram(cluster, "HistoryStages", enroll_device(cluster).data_directory, contact.udp_address)
    growth_mebibytes = int(program.read_value("growthMebibytes"))
    summary = f"{program.read_value('stageCount')} complete stages retain {growth_mebibytes} MiB"
    require_promise(growth_mebibytes <= MAX_GROWTH_MEBIBYTES, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

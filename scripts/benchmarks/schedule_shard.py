#!/usr/bin/env python3
"""Runs a shard's command with Linux scheduling suited to many node processes on one core.

Usage: schedule_shard.py COMMAND...

Every thread finishes a long time slice, which keeps its caches warm. A node's process yields to
newer ones once it is YOUNG_PROCESS_S old, because start-up and catch-up need a burst of CPU time.
Needs Linux 6.12. journal/measurements/fleet-scale.md has the gain of each setting.
"""

import contextlib
import ctypes
import math
import os
import platform
import struct
import subprocess
import sys
import time
from pathlib import Path

TIME_SLICE_NS = 8_000_000
YOUNG_PROCESS_S = 30
OLD_PROCESS_NICE = 5
POLL_PERIOD_S = 2
SCHED_SETATTR_BY_MACHINE = {"x86_64": 314, "aarch64": 274}
SCHED_ATTR_FORMAT = "IIQiIQQQ"


def set_batch_scheduling() -> None:
    """Sets the policy and time slice of this process, which its descendants inherit."""
    size = struct.calcsize(SCHED_ATTR_FORMAT)
    attributes = struct.pack(SCHED_ATTR_FORMAT, size, os.SCHED_BATCH, 0, 0, 0, TIME_SLICE_NS, 0, 0)
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.syscall(SCHED_SETATTR_BY_MACHINE[platform.machine()], 0, attributes, 0) != 0:
        sys.exit(f"sched_setattr failed: {os.strerror(ctypes.get_errno())}")


def is_child(pid: int, parent_pid: int) -> bool:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return f"\nPPid:\t{parent_pid}\n" in Path(f"/proc/{pid}/status").read_text()
    return False


def lower_priority(pid: int) -> None:
    """Sets the nice value of each thread, since Linux has none for a whole process."""
    with contextlib.suppress(FileNotFoundError):
        for thread_id in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.setpriority(os.PRIO_PROCESS, int(thread_id), OLD_PROCESS_NICE)


def run_shard(command: list[str]) -> int:
    set_batch_scheduling()
    runner = subprocess.Popen(command)
    deadlines: dict[int, float] = {}
    while runner.poll() is None:
        time.sleep(POLL_PERIOD_S)
        now = time.monotonic()
        pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
        deadlines = {pid: deadlines.get(pid, now + YOUNG_PROCESS_S) for pid in pids}
        for pid, deadline in deadlines.items():
            if deadline <= now:
                deadlines[pid] = math.inf
                if is_child(pid, runner.pid):
                    lower_priority(pid)
    return runner.returncode


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    sys.exit(run_shard(sys.argv[1:]))

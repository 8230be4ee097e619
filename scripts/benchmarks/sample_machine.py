#!/usr/bin/env python3
"""Samples what a one-core machine and its new node processes do during `baltic fleet run`.

Usage: sample_machine.py START_EPOCH_S END_S OUTPUT_FILE

Appends tab-separated rows for tabulate_returns.py until t = END_S. Times are seconds from
START_EPOCH_S, and CPU times are cumulative clock ticks. Needs root, because only a real-time
process observes the others at times that do not depend on their state.

  speed    SECONDS                   the CPU time of a fixed loop
  machine  T NODES SAMPLER STAT...   the CPU times of the node processes, this one and /proc/stat
  node     T DEVICE PID STATE CPU... R if a thread is runnable, else D if one waits for the disk,
                                     else S; the CPU time of each of THREAD_GROUPS and of the rest
"""

import contextlib
import os
import random
import re
import sys
import time
from dataclasses import dataclass
from typing import TextIO

THREAD_GROUPS = ("baltic-protocol", "C1 Compiler", "VM Thread", "baltic-disk", "baltic-crypto")
MEAN_PERIOD_S = 0.4
MACHINE_PERIOD_S = 2
NEW_PROCESS_S = 120
LOOP_COUNT = 2_000_000
PROCESS_ERRORS = (FileNotFoundError, ProcessLookupError)


@dataclass
class Node:
    device: int
    first_seen_s: float
    ticks: int = 0


def read_stat(directory: str) -> tuple[str, str, int]:
    """Returns the name, state and CPU time of the process or thread in `directory`."""
    with open(f"{directory}/stat", "rb", buffering=0) as file:
        head, _, tail = file.read(1024).decode().rpartition(") ")
    fields = tail.split()
    return head.partition("(")[2], fields[0], int(fields[11]) + int(fields[12])


def find_device(pid: str) -> int | None:
    """Returns the index in the name of the log that is the standard error of process `pid`."""
    with contextlib.suppress(*PROCESS_ERRORS, PermissionError):
        if match := re.search(r"/device-(\d+)\.log$", os.readlink(f"/proc/{pid}/fd/2")):
            return int(match[1])
    return None


def sample_node(pid: str) -> list[str | int]:
    states = set()
    ticks = dict.fromkeys(THREAD_GROUPS, 0)
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(*PROCESS_ERRORS):
            name, state, thread_ticks = read_stat(f"/proc/{pid}/task/{thread_id}")
            states.add(state)
            for group in THREAD_GROUPS:
                if name.startswith(group):
                    ticks[group] += thread_ticks
    other_ticks = read_stat(f"/proc/{pid}")[2] - sum(ticks.values())
    return [next((state for state in "RD" if state in states), "S"), *ticks.values(), other_ticks]


def measure_speed() -> float:
    start_s = time.process_time()
    sum(index * index for index in range(LOOP_COUNT))
    return time.process_time() - start_s


def sample_machine(start_epoch_s: float, end_s: float, output: TextIO) -> None:
    if time.time() < start_epoch_s:
        print("speed", f"{measure_speed():.3f}", sep="\t", file=output)
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    nodes: dict[str, Node] = {}
    previous_pids: set[str] = set()
    checked_pids: set[str] = set()
    next_machine_s = 0.0
    while (now_s := time.time() - start_epoch_s) < end_s:
        pids = {name for name in os.listdir("/proc") if name.isdigit()}
        for pid in pids - checked_pids:
            if (device := find_device(pid)) is not None:
                nodes.setdefault(pid, Node(device, now_s))
        # A new process is checked twice, since it may not have redirected its output yet.
        checked_pids, previous_pids = pids & previous_pids, pids
        for pid in pids & nodes.keys():
            if nodes[pid].first_seen_s > max(0, now_s - NEW_PROCESS_S):
                with contextlib.suppress(*PROCESS_ERRORS):
                    row = ["node", f"{now_s:.2f}", nodes[pid].device, pid, *sample_node(pid)]
                    print(*row, sep="\t", file=output)
        if now_s >= next_machine_s:
            next_machine_s = now_s + MACHINE_PERIOD_S
            for pid in pids & nodes.keys():
                with contextlib.suppress(*PROCESS_ERRORS):
                    nodes[pid].ticks = read_stat(f"/proc/{pid}")[2]
            with open("/proc/stat") as file:
                totals = file.readline().split()[1:9]
            own_ticks = [sum(node.ticks for node in nodes.values()), read_stat("/proc/self")[2]]
            print("machine", f"{now_s:.2f}", *own_ticks, *totals, sep="\t", file=output, flush=True)
        time.sleep(MEAN_PERIOD_S * random.uniform(0.5, 1.5))


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with open(sys.argv[3], "a") as output_file:
        sample_machine(float(sys.argv[1]), float(sys.argv[2]), output_file)

#!/usr/bin/env python3
"""Prints where the time of a fleet's returns went, as Markdown tables.

Usage: tabulate_returns.py REPORT_DIRECTORY SAMPLE_FILE...

REPORT_DIRECTORY is the output of `baltic fleet report`. Each SAMPLE_FILE is the output of
sample_machine.py on one machine. A return's limit is its floor in returns.csv plus SETUP_S. The
returns are ranked by their time beyond that limit, and those without a new process are left out.
Only the first 120 s of a process are sampled, so its later CPU time counts as a wait for the core.
"""

import bisect
import csv
import json
import math
import os
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean

# A JVM's start on an idle core, and three round trips of 70 ms.
SETUP_S = 0.30 + 0.21
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
STAGES = {
    "process_start_s": "process start",
    "first_link_s": "first link",
    "first_message_s": "first message",
    "catch_up_s": "caught up",
}
THREAD_NAMES = ("protocol", "compiler", "collector", "disk", "crypto", "start-up and application")
STATES = ("computing", "waiting for the core", "on disk", "waiting for the network")


@dataclass
class Series:
    """Cumulative CPU times in seconds, and for a process also its sampled states."""

    times: list[float] = field(default_factory=list)
    totals: list[list[float]] = field(default_factory=list)
    states: list[str] = field(default_factory=list)

    def add_sample(self, time_s: float, ticks: Iterable[str], state: str = "") -> None:
        self.times.append(time_s)
        self.totals.append([int(value) / TICKS_PER_S for value in ticks])
        self.states.append(state)

    def interpolate_totals(self, time_s: float) -> list[float]:
        index = bisect.bisect(self.times, time_s)
        if index in (0, len(self.times)):
            return self.totals[max(0, index - 1)]
        weight = (time_s - self.times[index - 1]) / (self.times[index] - self.times[index - 1])
        return [low + weight * (high - low) for low, high in zip(*self.totals[index - 1 : index + 1])]

    def compute_usage(self, from_s: float, to_s: float) -> list[float]:
        pairs = zip(self.interpolate_totals(from_s), self.interpolate_totals(to_s))
        return [end - start for start, end in pairs]

    def get_states(self, from_s: float, to_s: float) -> list[str]:
        return self.states[bisect.bisect(self.times, from_s) : bisect.bisect(self.times, to_s)]


@dataclass
class Machine:
    loop_s: float = math.nan
    load: Series = field(default_factory=Series)

    def compute_shares(self, from_s: float, to_s: float) -> dict[str, float]:
        nodes, sampler, *totals = self.load.compute_usage(from_s, to_s)
        user, nice, system, idle, iowait, irq, softirq, steal = totals
        seconds = {
            "nodes": nodes,
            "sampler": sampler,
            "runner, kernel and others": user + nice + system + irq + softirq - nodes - sampler,
            "hypervisor": steal,
            "idle with disk requests": iowait,
            "idle": idle,
        }
        return {name: 100 * value / max(sum(totals), 1e-9) for name, value in seconds.items()}


@dataclass
class Return:
    row: dict[str, str]
    machine: Machine
    process: Series

    def get_seconds(self, column: str) -> float:
        return float(self.row[column])

    def get_interval(self) -> tuple[float, float]:
        return self.get_seconds("t_s"), self.get_seconds("t_s") + self.get_seconds("catch_up_s")

    def get_limit(self) -> float:
        return self.get_seconds("floor_s") + SETUP_S

    def get_delay(self) -> float:
        return self.get_seconds("catch_up_s") - self.get_limit()

    def get_stage(self, index: int) -> tuple[float, float]:
        ends = sorted([0, *(self.get_seconds(column) for column in STAGES)])
        return self.get_seconds("t_s") + ends[index], self.get_seconds("t_s") + ends[index + 1]


def read_returns(rows: list[dict[str, str]], sample_paths: list[str]) -> list[Return]:
    processes: dict[str, list[tuple[Machine, Series]]] = defaultdict(list)
    for path in sample_paths:
        machine = Machine()
        series_by_process: dict[tuple[str, str], Series] = defaultdict(Series)
        for kind, *values in (line.split("\t") for line in Path(path).read_text().splitlines()):
            if kind == "speed":
                machine.loop_s = float(values[0])
            elif kind == "machine":
                machine.load.add_sample(float(values[0]), values[1:])
            else:
                series = series_by_process[values[1], values[2]]
                series.add_sample(float(values[0]), values[4:], values[3])
        for (device, _), series in series_by_process.items():
            processes[device].append((machine, series))
    returns = []
    for row in rows:
        if row["floor_s"] and all(row[column] for column in STAGES):
            start_s = float(row["t_s"])
            for machine, series in processes[row["device"]]:
                if start_s < series.times[0] < start_s + float(row["catch_up_s"]):
                    totals = [[0.0] * len(THREAD_NAMES), *series.totals]
                    process = Series([start_s, *series.times], totals, ["", *series.states])
                    returns.append(Return(row, machine, process))
                    break
    return sorted(returns, key=Return.get_delay)


def format_percentiles(values: Iterable[float]) -> list[str]:
    ordered = sorted(values)
    return [f"{ordered[math.ceil(share * len(ordered)) - 1]:.1f}" for share in (0.5, 0.9, 0.99, 1)]


def print_table(header: list[str], rows: Iterable[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(row), "|")
    print()


def compute_states(returns: list[Return], stage: int) -> list[float]:
    """Returns the mean seconds in each of STATES during `stage`."""
    intervals = [(item.process, *item.get_stage(stage)) for item in returns]
    wall_s = fmean(to_s - from_s for _, from_s, to_s in intervals)
    cpu_s = fmean(sum(process.compute_usage(from_s, to_s)) for process, from_s, to_s in intervals)
    counts = Counter(
        state for process, from_s, to_s in intervals for state in process.get_states(from_s, to_s)
    )
    runnable_s, disk_s, idle_s = (wall_s * counts[state] / max(1, counts.total()) for state in "RDS")
    return [cpu_s, runnable_s - cpu_s, disk_s, idle_s]


def summarize_group(returns: list[Return]) -> dict[str, str]:
    def format_mean(getter: Callable[[Return], float], digit_count: int = 1) -> str:
        return f"{fmean(map(getter, returns)):.{digit_count}f}"

    summary = {
        "Returns": str(len(returns)),
        "Mean time, s": format_mean(lambda item: item.get_seconds("catch_up_s")),
        "Mean limit, s": format_mean(Return.get_limit),
    }
    stages = [compute_states(returns, stage) for stage in range(len(STAGES))]
    for state, seconds in zip(STATES, zip(*stages)):
        parts = " + ".join(f"{value:.1f}" for value in seconds)
        summary[f"{state.capitalize()}, s, by stage"] = f"{sum(seconds):.1f} ({parts})"
    usages = [item.process.compute_usage(*item.get_interval()) for item in returns]
    for name, seconds in zip(THREAD_NAMES, zip(*usages)):
        summary[f"CPU time of threads: {name}, s"] = f"{fmean(seconds):.2f}"
    shares = [item.machine.compute_shares(*item.get_interval()) for item in returns]
    for name in shares[0]:
        summary[f"Its machine meanwhile: {name}, %"] = f"{fmean(share[name] for share in shares):.0f}"
    summary["Its machine's fixed loop, s"] = format_mean(lambda item: item.machine.loop_s, 3)
    summary["Backlog, MB"] = format_mean(lambda item: int(item.row["missing_bytes"]) / 1e6, 0)
    summary["Symmetric NAT, %"] = format_mean(lambda item: 100 * (item.row["nat"] == "symmetric"), 0)
    return summary


def print_tables(title: str, returns: list[Return]) -> None:
    print(f"### {title}\n")
    measures = {name: [item.get_seconds(column) for item in returns] for column, name in STAGES.items()}
    measures["limit"] = [item.get_limit() for item in returns]
    measures["time beyond the limit"] = [item.get_delay() for item in returns]
    measures["time / limit"] = [1 + item.get_delay() / item.get_limit() for item in returns]
    print_table(
        ["Seconds from the return", "50%", "90%", "99%", "Last"],
        ([name.capitalize(), *format_percentiles(values)] for name, values in measures.items()),
    )
    first_end, second_end = len(returns) * 90 // 100, len(returns) * 99 // 100
    groups = {
        "First 90%": returns[:first_end],
        "Next 9%": returns[first_end:second_end],
        "Last 1%": returns[second_end:],
    }
    summaries = {name: summarize_group(group) for name, group in groups.items() if group}
    print_table(
        ["", *summaries],
        ([key, *(summary[key] for summary in summaries.values())] for key in summaries["Last 1%"]),
    )


def tabulate_returns(report_directory: Path, sample_paths: list[str]) -> None:
    with open(report_directory / "returns.csv") as file:
        rows = list(csv.DictReader(file))
    returns = read_returns(rows, sample_paths)
    if not returns:
        sys.exit(f"no finished return in {report_directory} has samples")
    print_tables(f"All phases: {len(returns)} of {len(rows)} returns", returns)
    phases = json.loads((report_directory / "report.json").read_text())["phases"]
    for phase, end_s in zip(phases, [*(phase["from_s"] for phase in phases[1:]), math.inf]):
        if selected := [item for item in returns if phase["from_s"] <= item.get_seconds("t_s") < end_s]:
            print_tables(phase["name"], selected)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    tabulate_returns(Path(sys.argv[1]), sys.argv[2:])

#!/usr/bin/env python3
"""Prints the latencies and the CPU time of five nodes at one post rate, or at several in turn.

$BALTIC is the launcher. Three laptops and two phones follow every channel, on links without delay
or loss. Four of them post. Authors and channels have Zipf distributions. A rate is sustained if the
p99 of the live latency stays below one second, and no post stays unsaved, as a refused one does.
Limit the cores with taskset.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

DEVICES = [("laptop", "public"), ("laptop", "public"), ("laptop", "cone"), ("phone", "cone"),
           ("phone", "cone")]
AUTHOR_WEIGHTS = [4, 3, 12, 6, 0]
RAMP_S = 5
DRAIN_S = 5


def get_rate(arguments: argparse.Namespace, time_s: float) -> float:
    """An overloaded runner makes its last posts after the last rate's interval."""
    index = max(0, int(time_s - RAMP_S) // arguments.duration_s)
    return float(arguments.rates[min(index, len(arguments.rates) - 1)])


def print_timeline(arguments: argparse.Namespace, timeline: list[dict[str, Any]]) -> None:
    """Prints the goodput and the latencies of the posts that were made in each interval."""
    interval_s = timeline[1]["t"] - timeline[0]["t"]
    for row in timeline:
        if row["t"] >= RAMP_S and "post" in row["events"]:
            live = row["live_delivery_ms"]
            print(f"t {row['t']:3.0f} s | offered {get_rate(arguments, row['t']):.0f}/s |",
                  f"saved {row['save_ms']['count'] / interval_s:.0f}/s |",
                  f"live p50 {live['p50']:.0f} p99 {live['p99']:.0f} ms")


def create_workload(arguments: argparse.Namespace) -> list[dict[str, Any]]:
    generator = random.Random(arguments.seed)
    channels = [f"c{index}" for index in range(arguments.channel_count)]
    end_s = RAMP_S + arguments.duration_s * len(arguments.rates)
    records: list[dict[str, Any]] = [
        dict(type="workload", version=1, name="post-rate", seed=arguments.seed,
             duration_s=end_s + DRAIN_S)]
    for index, (device_class, nat) in enumerate(DEVICES):
        records.append({"type": "device", "id": f"d{index}", "class": device_class, "nat": nat,
                        "channels": channels, "online": True, "synced_until_s": 0})
    channel_weights = [1 / rank for rank in range(1, len(channels) + 1)]
    time_s = 0.0
    while (time_s := time_s + generator.expovariate(get_rate(arguments, time_s))) < end_s:
        # The rate rises linearly at first, while the JVMs compile the data path.
        if generator.random() < time_s / RAMP_S:
            author = generator.choices(range(len(DEVICES)), AUTHOR_WEIGHTS)[0]
            records.append(dict(type="post", t=round(time_s, 4), size=arguments.payload_bytes,
                                device=f"d{author}",
                                channel=generator.choices(channels, channel_weights)[0]))
    return records


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, dest="output_directory")
    parser.add_argument("--rate", type=float, nargs="+", required=True, dest="rates",
                        help="posts a second; each rate lasts for --duration-s")
    parser.add_argument("--channels", type=int, default=1, dest="channel_count")
    parser.add_argument("--payload-bytes", type=int, default=1024)
    parser.add_argument("--duration-s", type=int, default=15)
    parser.add_argument("--first-port", type=int, default=24000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    records = create_workload(arguments)
    (directory / "workload.jsonl").write_text("".join(json.dumps(r) + "\n" for r in records))
    with (directory / "fleet.log").open("w") as log:
        exit_code = subprocess.run(
            [os.environ["BALTIC"], "fleet", "run", f"{directory}/workload.jsonl",
             f"--out={directory}", f"--data={directory}/data", "--warm-up-s=10",
             f"--first-port={arguments.first_port}"],
            env={"BALTIC_JAVA_OPTS": "-Xmx768m -XX:TieredStopAtLevel=1", **os.environ},
            stdout=log, stderr=log).returncode
    shutil.rmtree(directory / "data", ignore_errors=True)
    report = json.loads((directory / "report.json").read_text())
    print_timeline(arguments, report["timeline"])
    cpu_ms = report["counters"]["process_cpu_ms"]["total"] / report["post_count"] / len(DEVICES)
    print(*(f"{key} p50 {report[key]['p50']:.0f} p99 {report[key]['p99']:.0f} |"
            for key in ("live_delivery_ms", "save_ms")),
          f"unsaved_post_count {report['unsaved_post_count']} |",
          f"cpu_ms_per_post_and_node {cpu_ms:.2f} | exit_code {exit_code}")
    return exit_code


if __name__ == "__main__":
    sys.exit(main())

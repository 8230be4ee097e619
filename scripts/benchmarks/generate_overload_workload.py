#!/usr/bin/env python3
"""Prints a workload that overloads a small fleet. Usage: generate_overload_workload.py NAME [SEED]"""
import json
import random
import sys
from collections import Counter
from typing import Any

Record = dict[str, Any]
HOUR_S = 3600
MESSAGE_BYTES = 1024


class Workload:
    """Three public laptops and `laptop_count` firewalled ones with unequal uplinks, in two channels."""

    def __init__(self, seed: int, duration_s: int, laptop_count: int) -> None:
        self.rng = random.Random(seed)
        self.duration_s = duration_s
        self.devices: list[Record] = []
        self.history: list[Record] = []
        self.events: list[Record] = []
        for _ in range(3):
            self.add_device("laptop", "public", 300, 200, 5)
        self.authors = [self.add_device("laptop", "cone", 100, self.rng.choice((5, 10, 20, 50, 100)), 10)
                        for _ in range(laptop_count)]
        for channel in ("dispatch", "crew"):
            for index in range(4 * duration_s):
                self.add_event("post", index / 4, device=self.rng.choice(self.authors), channel=channel,
                               size=MESSAGE_BYTES)

    def add_device(self, device_class: str, nat: str, down_mbit_s: float, up_mbit_s: float, delay_ms: float,
                   loss_percent: float = 0, absence_s: int = 0) -> str:
        device_id = f"d{len(self.devices)}"
        self.devices.append({
            "type": "device", "id": device_id, "class": device_class, "nat": nat, "channels": ["dispatch", "crew"],
            "down_mbit_s": down_mbit_s, "up_mbit_s": up_mbit_s, "delay_ms": delay_ms, "loss_percent": loss_percent,
            "online": absence_s == 0, "synced_until_s": -absence_s})
        return device_id

    def add_event(self, event_type: str, time_s: float, **fields: Any) -> None:
        self.events.append({"type": event_type, "t": round(time_s, 3), **fields})

    def add_history(self, channel: str, age_s: int, message_count: int) -> None:
        counts = Counter(self.rng.choices(self.authors, k=message_count))
        self.history.append({"type": "history", "channel": channel, "from_s": -age_s, "to_s": 0,
                             "size": MESSAGE_BYTES, "counts": counts})


def build_mass_return(seed: int) -> Workload:
    """150 phones return within 60 s after eight hours, while 60 others are online."""
    workload = Workload(seed, 300, 60)
    workload.add_history("dispatch", 8 * HOUR_S, 115_200)
    workload.add_history("crew", 8 * HOUR_S, 115_200)
    for index in range(210):
        nat = "symmetric" if index % 4 == 0 else "cone"
        phone = workload.add_device("phone", nat, 80, 20, 25, 0.2, absence_s=8 * HOUR_S if index < 150 else 0)
        if index < 150:
            workload.add_event("online", workload.rng.uniform(10, 70), device=phone)
    return workload


def build_burst(seed: int) -> Workload:
    """One author on a 6 Mbit/s uplink posts 2 Mbit/s for 30 s."""
    workload = Workload(seed, 150, 60)
    for _ in range(60):
        workload.add_device("phone", "cone", 40, 10, 25, 0.2)
    author = workload.add_device("laptop", "cone", 50, 6, 10)
    for index in range(7500):
        workload.add_event("post", 10 + index / 250, device=author, channel="dispatch", size=MESSAGE_BYTES)
    return workload


def build_slow_uplink(seed: int) -> Workload:
    """Ten laptops keep their downlinks, but their uplinks become slow and lossy under 200 posts/s."""
    workload = Workload(seed, 150, 60)
    for _ in range(10):
        laptop = workload.add_device("laptop", "cone", 500, 500, 3)
        workload.add_event("link", 20, device=laptop, up_mbit_s=0.5, delay_ms=200, loss_percent=5)
    for index in range(200 * 140):
        workload.add_event("post", index / 200, device=workload.rng.choice(workload.authors), channel="dispatch",
                           size=MESSAGE_BYTES)
    return workload


BUILDERS = {"mass-return": build_mass_return, "burst": build_burst, "slow-uplink": build_slow_uplink}

if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in BUILDERS:
        sys.exit(f"{__doc__}\nNAME is one of: {', '.join(BUILDERS)}")
    name, seed = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 1
    result = BUILDERS[name](seed)
    header = {"type": "workload", "version": 1, "name": name, "seed": seed, "duration_s": result.duration_s}
    for record in (header, *result.devices, *result.history, *sorted(result.events, key=lambda event: float(event["t"]))):
        print(json.dumps(record))

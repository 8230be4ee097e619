#!/usr/bin/env python3
"""Prints the workload of the power-loss test in docs/fleet.md.

Ten devices, one for each machine, follow one channel, to which three of them post. The operator
cuts the power of all machines at each of POWER_LOSS_TIMES_S. While the machines are down, one
author loses its whole store, so its saved messages survive only on its holders' disks.

Run it with --record on a disk that keeps its writes, and restart the shards at least 7 s after
each power loss.
"""

import json
import random
from typing import Any

DEVICE_COUNT = 10
CONTACT_COUNT = 3
AUTHORS = (7, 8, 9)
POSTS_PER_SECOND = 150
POWER_LOSS_TIMES_S = (30, 70, 110)
DISK_LOSS_DELAY_S = 6
LAST_POST_S = 130
DURATION_S = 200


def create_device(index: int) -> dict[str, Any]:
    return {
        "type": "device",
        "id": f"d{index}",
        "class": "laptop",
        "nat": "public" if index < CONTACT_COUNT else "cone",
        "channels": ["crew"],
        "delay_ms": 2,
        "online": True,
        "synced_until_s": 0,
    }


def create_events() -> list[dict[str, Any]]:
    generator = random.Random(1)
    events: list[dict[str, Any]] = [
        {
            "type": "post",
            "t": round(index / POSTS_PER_SECOND, 4),
            "device": f"d{generator.choice(AUTHORS)}",
            "channel": "crew",
            "size": 1024,
        }
        for index in range(LAST_POST_S * POSTS_PER_SECOND)
    ]
    for author, power_loss_s in zip(AUTHORS, POWER_LOSS_TIMES_S):
        fields = {"t": power_loss_s + DISK_LOSS_DELAY_S, "device": f"d{author}"}
        events.append({"type": "offline", "mode": "kill", **fields})
        events.append({"type": "online", "disk": "empty", **fields})
    return sorted(events, key=lambda event: float(event["t"]))


def main() -> None:
    header = {"type": "workload", "version": 1, "name": "power-loss", "seed": 1, "duration_s": DURATION_S}
    for record in [header, *map(create_device, range(DEVICE_COUNT)), *create_events()]:
        print(json.dumps(record))


if __name__ == "__main__":
    main()

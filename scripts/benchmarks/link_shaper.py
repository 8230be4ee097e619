"""Emulates an access link in user space, between two TUN devices. Needs no queueing discipline in the kernel."""

from __future__ import annotations

import fcntl
import math
import os
import random
import selectors
import struct
import time
from collections import deque
from dataclasses import dataclass

TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFO = 0x1001
CODEL_TARGET_S = 0.005
CODEL_INTERVAL_S = 0.1


@dataclass(frozen=True)
class LinkShape:
    """Applies to each direction."""

    mbit_per_s: float
    round_trip_ms: float
    queue_ms: float = 100
    is_managed: bool = False  # One CoDel queue (RFC 8289) for all flows.
    policer_bytes: int = 0  # If positive, a token bucket of this size replaces the queue.
    loss_percent: float = 0
    hold_ms: float = 0  # What would arrive in the first hold_ms of a period arrives at their end.
    hold_period_ms: float = 1


class Codel:
    def __init__(self) -> None:
        self._next_drop_time = 0.0
        self._drop_count = 0
        self._is_above_target = False

    def should_drop(self, sojourn_s: float, dequeue_time: float) -> bool:
        if sojourn_s < CODEL_TARGET_S:
            self._is_above_target = False
        elif not self._is_above_target:
            self._is_above_target = True
            has_dropped_lately = dequeue_time - self._next_drop_time < 16 * CODEL_INTERVAL_S
            self._drop_count = max(0, self._drop_count - 2) if has_dropped_lately else 0
            self._next_drop_time = dequeue_time + CODEL_INTERVAL_S
        elif dequeue_time >= self._next_drop_time:
            self._drop_count += 1
            self._next_drop_time += CODEL_INTERVAL_S / math.sqrt(self._drop_count)
            return True
        return False


class Pipe:
    """One direction. Packets keep their order."""

    def __init__(self, shape: LinkShape, output_descriptor: int) -> None:
        self._shape = shape
        self._output_descriptor = output_descriptor
        self._codel = Codel()
        self._busy_until = 0.0
        self._packets: deque[tuple[float, bytes]] = deque()

    def accept_packet(self, packet: bytes, now: float) -> None:
        shape = self._shape
        seconds_per_byte = 8e-6 / shape.mbit_per_s
        wait_s = max(0.0, self._busy_until - now)
        limit_s = shape.policer_bytes * seconds_per_byte or shape.queue_ms / 1000
        if wait_s > limit_s or (shape.is_managed and self._codel.should_drop(wait_s, now + wait_s)):
            return
        self._busy_until = now + wait_s + len(packet) * seconds_per_byte
        if 100 * random.random() >= shape.loss_percent:
            arrival_ms = 1000 * (now if shape.policer_bytes else self._busy_until) + shape.round_trip_ms / 2
            arrival_ms += max(0.0, shape.hold_ms - arrival_ms % shape.hold_period_ms)
            self._packets.append((arrival_ms / 1000, packet))

    def deliver_packets(self, now: float) -> float:
        """Returns the seconds until the next packet is due, at most one."""
        while self._packets and self._packets[0][0] <= now:
            os.write(self._output_descriptor, self._packets.popleft()[1])
        return self._packets[0][0] - now if self._packets else 1.0


def open_tun_device(name: str) -> int:
    """Creates the device in the network namespace of the calling thread."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_PACKET_INFO))
    return descriptor


def run_shaper(shape: LinkShape, first_descriptor: int, second_descriptor: int) -> None:
    """Forwards packets between two TUN devices until the process ends."""
    pipes = {first_descriptor: Pipe(shape, second_descriptor), second_descriptor: Pipe(shape, first_descriptor)}
    selector = selectors.SelectSelector()  # Its timeout is finer than a millisecond, unlike epoll's.
    for descriptor in pipes:
        selector.register(descriptor, selectors.EVENT_READ)
    while True:
        timeout_s = min(pipe.deliver_packets(time.monotonic()) for pipe in pipes.values())
        for key, _ in selector.select(timeout_s):
            pipes[key.fd].accept_packet(os.read(key.fd, 2048), time.monotonic())

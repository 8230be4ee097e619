#!/usr/bin/env python3
"""Seeded load on phones that follow docs/android.md: phone_load.py SEED DURATION_S [--faults] [--alone] [--on-demand-dms] [--kills] [--crowd].

Each session is a new process that posts, syncs, reads, disconnects and closes. The phones exchange direct messages, photos and posts in `crew`,
and read pages of the on-demand channel `busy`. --alone never runs two phones at once, --faults kills, pauses and disconnects the laptops,
--kills ends a third of the sessions with SIGKILL, and --crowd adds 40 laptops without these channels.
After a complete sync, a phone must have all that was confirmed before its call.
"""

from __future__ import annotations

import contextlib
import itertools
import os
import random
import sys
import threading
import time
from collections import Counter, defaultdict

from clients_support import CHANNEL, JavaProgram, enroll_device, require_promise, run_case
from cluster import CheckError, Cluster, Node, map_concurrently

SEED, DURATION_S = int(sys.argv[1]), float(sys.argv[2])
PHONE_COUNT = 3
BUSY_CHANNEL = "busy"
DM_OPTIONS = "ON_DEMAND 160000000" if "--on-demand-dms" in sys.argv else "NORMAL"
PAGE_SIZE = 50


class Phone:
    def __init__(self, device: Node, name: str) -> None:
        self.device, self.name = device, name
        self.id = self.cursor = ""
        self.options_by_channel = {CHANNEL: "NORMAL", BUSY_CHANNEL: "ON_DEMAND 160000000"}
        self.unconfirmed_texts: list[str] = []
        self.delivered_texts: set[str] = set()
        self.fetched_references: set[str] = set()
        self.last_indexes: dict[str, int] = {}
        self.post_count = 0


class Load:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.laptops = cluster.start_nodes([[CHANNEL, BUSY_CHANNEL]] * 4, contact_count=4)
        if "--crowd" in sys.argv:
            JavaProgram(cluster, "DeviceCrowd", cluster.directory, self.laptops[0].udp_address, 40, "LAPTOP", "other=NORMAL").read_value("started")
        self.phones = [Phone(enroll_device(cluster), f"p{index}") for index in range(PHONE_COUNT)]
        self.channels_by_text: dict[str, str] = {}
        self.confirmed_texts: dict[str, list[str]] = defaultdict(list)
        self.contents: dict[str, bytes] = {}
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []
        self.session_lock = threading.Lock() if "--alone" in sys.argv else contextlib.nullcontext()
        self.start_time = time.monotonic()

    def log_event(self, text: str) -> None:
        print(f"{time.monotonic() - self.start_time:6.1f} {text}")

    def report_violation(self, kind: str, text: str) -> None:
        self.violations.append(kind)
        self.log_event(f"VIOLATION {kind}: {text}")

    def is_running(self) -> bool:
        return time.monotonic() < self.start_time + DURATION_S

    @contextlib.contextmanager
    def open_session(self, phone: Phone, is_killed: bool = False):
        program = JavaProgram(self.cluster, "PhoneSession", phone.device.data_directory, self.laptops[0].udp_address)
        phone.id = phone.device.id = program.read_value("id")

        def call_library(*words: object) -> str:
            program.send_command(" ".join(map(str, words)))
            return program.read_value("result")

        for channel, options in phone.options_by_channel.items():
            call_library("follow", channel, options)
        yield call_library
        if is_killed:
            program.process.kill()
        else:
            call_library("disconnect")
            program.send_command("close")
        program.process.wait(30)

    def create_direct_channels(self) -> None:
        for phone in self.phones:
            with self.open_session(phone) as call_library:
                call_library("sync")
        for creator, member in itertools.combinations(self.phones, 2):
            with self.open_session(creator) as call_library:
                channel = call_library("create", member.name)
                call_library("sync")
                self.log_event(f"add: {call_library('add', channel, member.id)}; {call_library('sync')}")
            creator.options_by_channel[channel] = member.options_by_channel[channel] = DM_OPTIONS

    def post_texts(self, phone: Phone, call_library, generator: random.Random) -> None:
        for _ in range(generator.choice([0, 0, 1, 3])):
            channel = generator.choice(list(phone.options_by_channel))
            text = f"{phone.name}-{phone.post_count + 1}"
            if generator.random() < 0.4:
                path = self.cluster.directory / f"{phone.name}.photo"
                path.write_bytes(os.urandom(generator.choice([20_000, 300_000, 3_000_000])))
                reference = call_library("put", channel, path)
                self.contents[reference] = path.read_bytes()
                text += f"/{reference}"
            self.channels_by_text[text] = channel
            phone.post_count += 1
            if (result := call_library("post", channel, text, 1000)).startswith("error"):
                self.report_violation("post_refused", f"{text[:9]} {channel}: {result}")
            else:
                phone.unconfirmed_texts.append(text)

    def check_device_stream(self, phone: Phone, call_library, expected_texts: dict[str, list[str]]) -> None:
        words = call_library("read", phone.cursor).split()
        if words[0] == "error":
            return self.report_violation("read_failed", f"{phone.name}: {words}")
        phone.cursor = words[0]
        for text in words[1:]:
            author, index = text.split("/")[0].split("-")
            if text in phone.delivered_texts:
                self.report_violation("duplicate", f"{phone.name}: {text[:9]}")
            elif phone.options_by_channel[self.channels_by_text[text]] == "NORMAL":
                if int(index) < phone.last_indexes.get(author, 0):
                    self.report_violation("order", f"{phone.name}: {text[:9]} after {phone.last_indexes[author]}")
                phone.last_indexes[author] = int(index)
            phone.delivered_texts.add(text)
        for channel, texts in expected_texts.items():
            missing_texts = [text[:9] for text in texts if text not in phone.delivered_texts]
            if missing_texts and phone.options_by_channel[channel] == "NORMAL":
                self.report_violation("stream_lacks", f"{phone.name} {missing_texts[:5]}: {call_library('status', channel)}")

    def check_page(self, phone: Phone, call_library, channel: str, expected_texts: list[str]) -> None:
        start_time = time.monotonic()
        is_complete, *texts = call_library("page", channel).split()
        duration_s = time.monotonic() - start_time
        self.counts[f"page_{is_complete}"] += 1
        checked_texts = expected_texts if len(texts) < PAGE_SIZE else [text for text in expected_texts if text.startswith("l")][-1:]
        missing_texts = [text[:9] for text in checked_texts if text not in texts]
        if len(set(texts)) < len(texts) or (missing_texts and is_complete == "true"):
            self.report_violation("page_wrong", f"{phone.name} {channel} lacks {missing_texts[:5]}")
        elif missing_texts:
            self.report_violation("page_incomplete", f"{phone.name} {channel} after {duration_s:.1f} s lacks {missing_texts[:5]}; {call_library('status', channel)}")

    def check_photos(self, phone: Phone, call_library, expected_texts: dict[str, list[str]]) -> None:
        references = {text.split("/", 1)[1] for texts in expected_texts.values() for text in texts if "/" in text}
        for reference in sorted(references - phone.fetched_references):
            path, start_time = self.cluster.directory / f"{phone.name}.copy", time.monotonic()
            result = call_library("get", reference, path)
            self.counts["photo_slow" if time.monotonic() - start_time > 5 else "photo"] += 1
            phone.fetched_references.add(reference)
            if result.startswith("error") or path.read_bytes() != self.contents[reference]:
                self.report_violation("photo", f"{phone.name}: {result}")

    def run_phone(self, phone: Phone) -> None:
        generator = random.Random(f"{SEED} {phone.name}")
        while self.is_running():
            with self.session_lock, self.open_session(phone, "--kills" in sys.argv and generator.random() < 0.33) as call_library:
                self.post_texts(phone, call_library, generator)
                expected_texts = {channel: list(self.confirmed_texts[channel]) for channel in phone.options_by_channel}
                start_time = time.monotonic()
                result = call_library("sync")
                is_complete = result.startswith("true")
                self.counts[f"sync_{is_complete}"] += 1
                self.log_event(f"{phone.name}: {len(phone.unconfirmed_texts)} posts, sync of {time.monotonic() - start_time:.1f} s: {result}")
                if is_complete:
                    for text in phone.unconfirmed_texts:
                        self.confirmed_texts[self.channels_by_text[text]].append(text)
                    phone.unconfirmed_texts.clear()
                self.check_device_stream(phone, call_library, expected_texts if is_complete else {})
                if is_complete:
                    for channel, options in phone.options_by_channel.items():
                        if options != "NORMAL":
                            self.check_page(phone, call_library, channel, expected_texts[channel])
                    self.check_photos(phone, call_library, expected_texts)
            time.sleep(generator.uniform(0.5, 5))

    def run_author(self) -> None:
        for index in itertools.count(1):
            if not self.is_running():
                return
            text, channel = f"l0-{index}", CHANNEL if index % 5 == 0 else BUSY_CHANNEL
            self.channels_by_text[text] = channel
            if self.laptops[0].post_message(channel, text.encode().ljust(1000, b"\0")).saved:
                self.confirmed_texts[channel].append(text)
            time.sleep(0.25)

    def run_faults(self) -> None:
        generator = random.Random(SEED)
        while "--faults" in sys.argv and self.is_running():
            laptop, fault = generator.choice(self.laptops[1:]), generator.choice(["kill", "pause", "disconnect"])
            start_fault, end_fault = {
                "kill": (laptop.kill_process, laptop.start_process),
                "pause": (laptop.pause_process, laptop.resume_process),
                "disconnect": (lambda: laptop.set_online(False), lambda: laptop.set_online(True)),
            }[fault]
            self.log_event(f"{fault} {laptop.name}")
            with contextlib.suppress(CheckError):
                start_fault()
            time.sleep(generator.uniform(1, 12))
            end_fault()
            self.log_event(f"end of {fault} {laptop.name}")
            time.sleep(generator.uniform(1, 6))


def run_scenario(cluster: Cluster) -> str:
    load = Load(cluster)
    load.create_direct_channels()
    tasks = [load.run_author, load.run_faults, *(lambda phone=phone: load.run_phone(phone) for phone in load.phones)]
    map_concurrently(lambda task: task(), tasks)
    summary = f"{dict(load.counts)}; violations: {dict(Counter(load.violations))}"
    require_promise(not load.violations, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

#!/usr/bin/env python3
"""An application waits with a timeout for a stage of readNext other than a lone thenApply, and never receives some saved messages.

Kind: loss
Trigger: plain use
Promise: A19, O1 ("After a wait that times out, the next read returns the missed batch")
Got: Of 40 messages, 5 to 11 are missing without an error after each of: thenApplyAsync(decode, executor).get(timeout),
    thenCompose(decode).get(timeout), applyToEither(other, decode).get(timeout), thenApply(decode).whenComplete(log).get(timeout) and
    thenApply(decode).completeOnTimeout(empty, timeout).thenAccept(store). In the control no wait times out.
Cause: BatchRead.isBatchDiscarded needs every stage to be ended or a FUNCTION. Stages of thenCompose, applyToEither and whenComplete are
    neither, nor is a consumer that gets the default value while decode runs. With thenApplyAsync, the next read repeats the offer
    before the abandoned function has run; that function then accesses its list first, and the new list is empty.
Fix: Decide for each chain by the stage that gets the list, tag thenCompose and applyToEither as functions, and test for a discarded
    batch before repeating an offer.
"""

from __future__ import annotations

import json
import random
import sys
import time

from clients_support import CHANNEL, JavaProgram, enroll_device, post_lines, require_promise, run_case
from cluster import Cluster

MESSAGE_COUNT = 40
CASE_NAMES = ["apply", "applyAsync", "compose", "applyToEither", "applyThenLog", "completeOnTimeout", "consumerTimeout"]


def check_offsets(cluster: Cluster, case_names: list[str], start_delay_s: float = 0) -> str:
    """Runs case_names of StageReads while another member posts, and requires each to receive every offset once."""
    contact, *_ = cluster.start_nodes([[CHANNEL]] * 4)
    program = JavaProgram(cluster, "StageReads", enroll_device(cluster).data_directory, contact.udp_address, *case_names)
    program.read_value("ready")
    time.sleep(start_delay_s)
    generator = random.Random(1)
    for _ in range(MESSAGE_COUNT):
        post_lines(contact, ["reading"])
        time.sleep(generator.uniform(0.3, 0.6))
    time.sleep(4)
    program.send_command()
    expected = list(range(1, MESSAGE_COUNT + 1))
    failures = []
    for case_name in case_names:
        offsets = json.loads(program.read_value(case_name))
        if offsets != expected:
            failures.append(f"{case_name}: {MESSAGE_COUNT - len(set(offsets))} missing, {len(offsets) - len(set(offsets))} repeated")
    require_promise(not failures, f"of {MESSAGE_COUNT} saved messages, {'; '.join(failures)}")
    return f"each of {len(case_names)} readers has received {MESSAGE_COUNT} messages once"


if __name__ == "__main__":
    sys.exit(run_case(lambda cluster: check_offsets(cluster, CASE_NAMES)))

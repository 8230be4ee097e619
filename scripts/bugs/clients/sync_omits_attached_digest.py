#!/usr/bin/env python3
"""An application attaches its digest to a channel that is already caught up, and syncs; the sync reports caughtUp without the neighbor's state.

Kind: wrong answer
Trigger: plain use: attachDigest(...).join(), syncChannels(...).join(), a read of the state, and disconnect(). --control attaches the digest before the node connects.
Promise: C19, G11, B7: `caughtUp` waits for the application digest that the neighbors had when they linked.
Got: syncChannels returns isCaughtUp within milliseconds, and the LastWriterWinsMap lacks the key that its direct neighbor wrote before the link.
Cause: ChannelSession.setDigest starts the digest's catch-up and calls reportCaughtUp, but not ChannelCatchUp.updateState. The stored state stays CURRENT until the
  next status frame or tick, and StatusReader.readSyncResult reads it before that.
Fix: Call catchUp.updateState() in setDigest.
"""

from __future__ import annotations

import sys
import time

from clients_support import CHANNEL, IS_CONTROL, require_promise, run_case
from cluster import Cluster, require_condition
from library_support import LibraryApplication

MAP_CHANNEL = "settings"
ROUND_COUNT = 5


def run_scenario(cluster: Cluster) -> str:
    (contact,) = cluster.start_nodes([[CHANNEL]])
    writer, reader = LibraryApplication(cluster, contact), LibraryApplication(cluster, contact)
    writer_id = writer.run_command("start")
    writer.run_command("follow", MAP_CHANNEL)
    writer.run_command("attach", MAP_CHANNEL)
    values = []
    for index in range(ROUND_COUNT):
        writer.run_command("put", MAP_CHANNEL, f"key{index}", "open")
        time.sleep(1)
        reader.run_command("start", "offline")
        reader.run_command("follow", MAP_CHANNEL)
        if IS_CONTROL:
            reader.run_command("attach", MAP_CHANNEL)
        require_condition(reader.run_command("sync", 25_000)["caughtUp"], "the reader is not caught up")
        require_condition(writer_id in reader.run_command("status", MAP_CHANNEL)["text"], "the writer is not the reader's neighbor")
        if not IS_CONTROL:
            time.sleep(2)
            reader.run_command("attach", MAP_CHANNEL)
        require_condition(reader.run_command("sync", 25_000)["caughtUp"], "the sync has timed out")
        values.append(reader.run_command("get", MAP_CHANNEL, f"key{index}"))
        reader.run_command("close")
    summary = f"after {values.count(None)} of {ROUND_COUNT} successful syncs, the map lacks the neighbor's key"
    require_promise(None not in values, summary)
    return summary


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))

"""The faults and procedures of docs/storage.md and docs/operations.md."""

from __future__ import annotations

import itertools
import os
import shutil
import signal
import time
from pathlib import Path

from ..clients import parse_message, read_stream
from ..delivery_checks import CATCH_UP_LIMIT_S
from .fleet import CHANNEL, MESSAGES_PATH, Fleet, require_condition, wait_until

POWER_LOSS_COUNT = 6
MAX_PAYLOAD_SIZE = 65536
# Fills more than one segment of 32 MiB.
LARGE_LOG_POST_COUNT = 560
# In batches of 1,000 posts. Fills the memtable twice.
CHECKPOINTED_LOG_BATCH_COUNT = 150
# Longer than the 2 s in which a crash can hide the loss of a saved message from its author.
SAVE_RECORD_DELAY_S = 3


def overwrite_bytes(path: Path, position: int, content: bytes) -> None:
    with path.open("r+b") as file:
        file.seek(position)
        file.write(content)


def check_power_loss(fleet: Fleet) -> str:
    """Stored, held and delivered messages are synced. All nodes lose their unsynced writes under load."""
    nodes = fleet.add_laptops(5, uses_ext4=True)
    copy_count = 0
    for _ in range(POWER_LOSS_COUNT):
        fleet.save_posts(nodes[0], 1)
        with fleet.post_continuously(nodes) as results:
            time.sleep(fleet.generator.uniform(1, 3))
            offsets = {node: node.get_channel_status()["messageCount"] for node in nodes}
            cursors = {node: node.read_messages(f"after={max(0, offsets[node] - 2)}")[-1:] for node in nodes}
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            time.sleep(0.05)  # SIGSTOP is asynchronous.
            for node in nodes:
                node.cut_power()
        for node in nodes:
            node.restart_process(offline=True)
            for message in cursors[node]:
                node.read_messages(f"cursor={message['cursor']}")
            ids = set(node.read_ids())
            for result in results:
                body = result["body"]
                is_author = result["node"] == node.index
                if body["state"] == "saved" and (is_author or node.member_id in body["holders"]):
                    copy_count += 1
                    require_condition(body["id"] in ids, f"node {node.index} has lost the saved {body['id']}")
                elif is_author:
                    require_condition(node.get_post_state(body["id"]), f"node {node.index} has lost {body['id']}")
        for node in nodes:
            node.send_request("POST", "/v1/connect")
        fleet.wait_until_complete(nodes)
    return f"{copy_count} copies of saved messages read offline after {POWER_LOSS_COUNT} power losses"


def check_sealed_segment_damage(fleet: Fleet) -> str:
    """A running node finds damage by a read, makes a following reader wait, and repairs it under the same offsets."""
    author, node, *others = fleet.add_laptops(4)
    fleet.save_posts(author, LARGE_LOG_POST_COUNT, MAX_PAYLOAD_SIZE)
    fleet.wait_until_complete([node])
    expected_ids = node.read_ids()
    segment_paths = sorted(node.get_log_directory().glob("*.segment"))
    require_condition(len(segment_paths) > 1, "the log has no sealed segment")
    node.send_request("POST", "/v1/disconnect")
    overwrite_bytes(segment_paths[0], fleet.generator.randrange(1 << 20, 30 << 20), bytes(300_000))
    result = read_stream(node, CHANNEL)
    ids = [message["id"] for message in result["messages"]]
    require_condition(not result["complete"] and ids == expected_ids[: len(ids)], "a read has passed the damage")
    with node.open_request("GET", f"{MESSAGES_PATH}?follow=true", timeout_s=CATCH_UP_LIMIT_S) as (response, _):
        node.send_request("POST", "/v1/connect")
        lines = itertools.islice(filter(bytes.strip, response), len(expected_ids))
        require_condition([parse_message(line)["id"] for line in lines] == expected_ids, "the offsets have changed")
    node.restart_process()
    for other in (author, *others):
        other.kill_process()
        other.delete_store()
    author.restart_process()
    return f"the repaired disk alone supplied an empty one in {fleet.wait_until_complete([author, node]):.1f} s"


def check_unread_damage_of_sources(fleet: Fleet) -> str:
    """Each holder has other damage that no read has found. Together they still have every message."""
    nodes = fleet.add_laptops(4)
    fleet.save_posts(nodes[0], 400)
    fleet.wait_until_complete(nodes)
    segment_paths = [min(node.get_log_directory().glob("*.segment")) for node in nodes]
    # The holder with the last damage has the others' lost messages, and only those others have its own.
    for index, path in enumerate(segment_paths, 1):
        overwrite_bytes(path, path.stat().st_size * index // 5, bytes(2000))
    phone = fleet.add_node("phone")
    return f"a new follower was complete in {fleet.wait_until_complete([phone]):.1f} s"


def check_header_damage_in_both_files(fleet: Fleet) -> str:
    """The dropped records are fetched again, and a reader whose offset has changed is told so."""
    nodes = fleet.add_laptops(5)
    fleet.save_posts(nodes[0], 1)
    with fleet.post_continuously(nodes):
        time.sleep(3)
    fleet.wait_until_complete(nodes)
    time.sleep(SAVE_RECORD_DELAY_S)
    node = nodes[1]
    old_messages = node.read_messages()
    log_directory = node.get_log_directory()
    node.stop_process()
    for path in log_directory.iterdir():
        size = path.stat().st_size
        overwrite_bytes(path, size // 3, bytes(size // 3))
    node.restart_process()
    fleet.save_posts(node, 3)
    fleet.wait_until_complete(nodes)
    messages = node.read_messages()
    sequences = [message["sequence"] for message in messages if message["author"] == node.member_id]
    require_condition(sequences == list(range(1, len(sequences) + 1)), "the damaged author has forked its feed")
    refusal_count = 0
    for old_message in fleet.generator.sample(old_messages, 30):
        offset = old_message["offset"]
        is_same_prefix = {m["id"] for m in old_messages[:offset]} == {m["id"] for m in messages[:offset]}
        for query, is_valid in (
            (f"cursor={old_message['cursor']}", is_same_prefix),
            (f"after={offset}&after_id={old_message['id']}", is_same_prefix and messages[offset - 1]["id"] == old_message["id"]),
        ):
            error = read_stream(node, CHANNEL, query).get("error")
            require_condition(error == (None if is_valid else "410 offset_mismatch"), f"{query} gave {error}")
            refusal_count += not is_valid
    require_condition(refusal_count, "no offset has changed, so the case has tested nothing")
    return f"{refusal_count} of 60 resumptions correctly got 410"


def check_derived_file_damage(fleet: Fleet) -> str:
    """Damage to the checkpoint or a run changes no message, offset or cursor, and needs no peer."""
    author, node, *_ = fleet.add_laptops(4)
    lines = b"\n".join(b"line %d" % index for index in range(1000))
    for _ in range(CHECKPOINTED_LOG_BATCH_COUNT):
        result = author.send_request("POST", f"/v1/channels/{CHANNEL}/lines", lines)
        require_condition(result["status"] == 200, f"a batch got the status {result['status']}")
    fleet.save_posts(author, 1)
    fleet.wait_until_complete([node])
    expected_messages = node.read_messages()
    log_directory = node.get_log_directory()
    wait_until((log_directory / "checkpoint").exists, CATCH_UP_LIMIT_S, "the log has a checkpoint")
    node.stop_process()
    backup_directory = shutil.copytree(log_directory, fleet.output_directory / "backup")
    for pattern in ["*.run", "*.run", "checkpoint"] * 3:
        node.kill_process()
        shutil.rmtree(log_directory)
        shutil.copytree(backup_directory, log_directory)
        node.corrupt_files(sorted(log_directory.glob(pattern)), 1, fleet.generator)
        node.restart_process(offline=True)
        require_condition(node.read_messages() == expected_messages, f"damage to a {pattern} has changed the stream")
    return f"{len(expected_messages)} messages unchanged"


def check_backup_of_running_node(fleet: Fleet) -> str:
    """A copy of the indexes and then the segments, made under load, opens with all that was delivered before it."""
    nodes = fleet.add_laptops(5)
    node = nodes[1]
    backup_directory = fleet.output_directory / "backup"
    fleet.save_posts(node, 1)
    with fleet.post_continuously(nodes):
        time.sleep(2)
        expected_ids = node.read_ids()
        shutil.copytree(node.store_directory, backup_directory, ignore=shutil.ignore_patterns("*.segment"))
        time.sleep(0.2)
        for path in node.store_directory.rglob("*.segment"):
            shutil.copy(path, backup_directory / path.relative_to(node.store_directory))
        time.sleep(2)
    fleet.save_posts(node, 1)
    node.kill_process()
    node.delete_store()
    shutil.copytree(backup_directory, node.store_directory)
    node.restart_process(offline=True)
    require_condition(node.read_ids()[: len(expected_ids)] == expected_ids, "the backup lacks delivered messages")
    message_id = fleet.store_post(node)
    node.send_request("POST", "/v1/connect")
    fleet.wait_until_saved(node, message_id)
    return f"{len(expected_ids)} messages kept, complete in {fleet.wait_until_complete(nodes):.1f} s"


def check_own_messages_lost_everywhere(fleet: Fleet) -> str:
    """The author's posts stay stored and doctor warns, until the operator deletes store/state."""
    nodes = fleet.add_laptops(4)
    author = nodes[1]
    fleet.save_posts(author, 20)
    time.sleep(SAVE_RECORD_DELAY_S)
    log_directory = author.get_log_directory()
    for node in nodes:
        node.kill_process()
        if node is not author:
            node.delete_store()
    for path in log_directory.glob("*.segment"):
        os.truncate(path, 0)
    fleet.posts_by_author.clear()
    for node in nodes:
        node.restart_process()
    message_id = fleet.store_post(author)
    time.sleep(15)
    require_condition(author.get_post_state(message_id) == "stored", "a post was saved without its predecessors")
    require_condition(not author.get_channel_status()["caughtUp"], "the author reports caughtUp")
    output = fleet.run_command("doctor", "--data", author.data_directory, check=False).stdout
    require_condition("own-feed" in output, f"doctor does not mention own-feed: {output}")
    author.stop_process()
    (author.store_directory / "state").unlink()
    author.restart_process()
    elapsed_s = fleet.wait_until_saved(author, message_id)
    fleet.wait_until_complete([node for node in nodes if node is not author])
    # The author's own reader gets past the lost messages only by subscribing after their offsets.
    wait_until(lambda: author.get_channel_status()["caughtUp"], CATCH_UP_LIMIT_S, "the author is caught up")
    ids = [message["id"] for message in author.read_messages("after=20")]
    require_condition(ids == [message_id], f"after the lost messages, the author's stream has {ids}")
    return f"saved {elapsed_s:.1f} s after the procedure"


def check_unsaved_posts_in_damaged_log(fleet: Fleet) -> str:
    """A post that was made offline and then signed, and that only the outbox still has, becomes readable again."""
    nodes = fleet.add_laptops(4)
    *others, author = nodes
    fleet.save_posts(author, 1)
    fleet.wait_until_complete(nodes)
    log_directory = author.get_log_directory()
    for node in others[1:]:
        node.kill_process()
    author.restart_process(offline=True)
    message_id = fleet.store_post(author)
    author.send_request("POST", "/v1/connect")
    wait_until(lambda: message_id in author.read_ids(), CATCH_UP_LIMIT_S, "the post is in the author's log")
    for node in nodes:
        node.kill_process()
    others[0].delete_store()
    for node in others:
        node.restart_process()
    for path in log_directory.glob("*.segment"):
        path.unlink()
    newer_id = fleet.store_post(others[1])
    wait_until(lambda: all(newer_id in node.read_ids() for node in others), CATCH_UP_LIMIT_S, "a newer post has spread")
    author.restart_process()
    fleet.wait_until_saved(author, message_id)
    wait_until(lambda: read_stream(author, CHANNEL)["complete"], CATCH_UP_LIMIT_S, "the author's stream is readable")
    return f"complete in {fleet.wait_until_complete(nodes):.1f} s"

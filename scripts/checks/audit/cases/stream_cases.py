"""The device stream and caughtUp, under faults that the random schedule is unlikely to produce."""

from __future__ import annotations

import signal
import time

from ..clients import parse_body
from ..delivery_checks import CATCH_UP_LIMIT_S
from ..network import disable_segmentation_offload, partition_network, shape_downlink
from .fleet import CHANNEL, LINK_LIMIT_S, CaseNode, Fleet, require_condition, wait_until
from .storage_cases import SAVE_RECORD_DELAY_S

OTHER_CHANNEL = "jobs"
PAIR_COUNT = 300
POST_SIZE = 16000
DOWNLINK_KIB_S = 500
PAUSE_DURATIONS_S = [8, 15]
PARTITION_DURATION_S = 40

# A message's channel and id.
Key = tuple[str, str]


class DeviceReader:
    def __init__(self, node: CaseNode) -> None:
        self.keys: list[Key] = []
        self._node = node
        self._query = ""

    def read_keys(self) -> list[Key]:
        """Resumes from the cursor, and returns all keys so far."""
        with self._node.open_request("GET", f"/v1/messages?{self._query}") as (response, _):
            body = response.read()
            require_condition(response.status == 200, f"the device stream at {self._query} gave {body[:200]!r}")
        for message in parse_body(body, is_raw=False):
            self.keys.append((message["channel"], message["id"]))
            self._query = f"cursor={message['cursor']}"
        return self.keys


def store_pairs(fleet: Fleet, author: CaseNode, pair_count: int) -> list[Key]:
    """Alternates between a small post in OTHER_CHANNEL and a large one in CHANNEL."""
    keys = []
    for _ in range(pair_count):
        result = author.send_request("POST", f"/v1/channels/{OTHER_CHANNEL}/messages?wait=stored", b"post")
        keys.append((OTHER_CHANNEL, result["body"]["id"]))
        keys.append((CHANNEL, fleet.store_post(author, POST_SIZE)))
    return keys


def is_synchronized(node: CaseNode) -> bool:
    return all(status["caughtUp"] and not status["unsavedCount"] for status in node.get_status()["channels"].values())


def check_device_stream_order(fleet: Fleet) -> str:
    """The order holds across the author's kill and disk loss, and a reader's power losses while one channel lags."""
    laptops = fleet.add_laptops(4)
    author, phone = laptops[1], fleet.add_node("phone", uses_ext4=True)
    for node in fleet.nodes:
        node.send_request("PUT", f"/v1/channels/{OTHER_CHANNEL}")
    phone.kill_process()
    expected_keys: list[Key] = []
    for _ in range(2):
        author.restart_process(offline=True)
        expected_keys += store_pairs(fleet, author, PAIR_COUNT // 3)
    author.restart_process()
    wait_until(lambda: is_synchronized(author), CATCH_UP_LIMIT_S, "the offline posts are saved")
    author.kill_process()
    author.delete_store()
    author.restart_process()
    wait_until(lambda: is_synchronized(author), CATCH_UP_LIMIT_S, "the author has recovered its feeds")
    expected_keys += store_pairs(fleet, author, PAIR_COUNT // 3)
    wait_until(lambda: is_synchronized(author), CATCH_UP_LIMIT_S, "all posts are saved")
    reader = DeviceReader(phone)
    held_counts = []
    with disable_segmentation_offload(), shape_downlink(phone.index, DOWNLINK_KIB_S):
        for _ in range(3):
            phone.restart_process()
            time.sleep(2)
            reader.read_keys()
            held_counts.append(phone.get_status()["channels"][OTHER_CHANNEL]["heldCount"])
            phone.send_signal(signal.SIGSTOP)
            phone.cut_power()
    phone.restart_process()
    wait_until(lambda: len(reader.read_keys()) >= len(expected_keys), CATCH_UP_LIMIT_S, "the device stream is complete")
    require_condition(reader.keys == expected_keys, "the device stream differs from the order of posting")
    require_condition(DeviceReader(phone).read_keys() == expected_keys, "a read without a cursor has another order")
    require_condition(any(held_counts), "no message was held, so the case has tested nothing")
    return f"{len(expected_keys)} messages in order, with {held_counts} held at the power losses"


def check_caught_up_after_wake_up(fleet: Fleet) -> str:
    """After a pause, no status reports caughtUp before the messages that were saved during it are in the log."""
    author = fleet.add_laptops(4)[1]
    phone = fleet.add_node("phone")
    sample_count = 0
    for pause_count, duration_s in enumerate(PAUSE_DURATIONS_S, 1):
        fleet.wait_until_complete([phone])
        with disable_segmentation_offload(), shape_downlink(phone.index, DOWNLINK_KIB_S):
            with phone.pause_process():
                fleet.save_posts(author, 50, POST_SIZE)
                time.sleep(duration_s)
            deadline = time.monotonic() + LINK_LIMIT_S
            while not (status := phone.get_channel_status())["caughtUp"]:
                require_condition(time.monotonic() < deadline, f"not caught up {LINK_LIMIT_S} s after the pause")
                sample_count += 1
            require_condition(status["messageCount"] == 50 * pause_count, f"after a pause of {duration_s} s: {status}")
    return f"{sample_count} statuses withheld caughtUp"


def check_backlog_evidence(fleet: Fleet) -> str:
    """A known backlog keeps the channel behind across a kill, while the only peer is a contact without the channel."""
    contact = fleet.add_node(firewall="public", follows=False)
    laptops = [fleet.add_node() for _ in range(4)]
    fleet.wait_until_complete(laptops)
    fleet.save_posts(laptops[0], 2 * PAIR_COUNT, POST_SIZE)
    with disable_segmentation_offload(), shape_downlink(len(fleet.nodes), DOWNLINK_KIB_S):
        phone = fleet.add_node("phone")
        wait_until(lambda: phone.get_channel_status()["messageCount"] > 150, LINK_LIMIT_S, "the catch-up has begun")
        with partition_network([contact.index, phone.index], phone.recorder):
            # The contact may be a replica of the channel.
            contact.kill_process()
            contact.delete_store()
            contact.restart_process()
            phone.restart_process()
            deadline = time.monotonic() + PARTITION_DURATION_S
            while time.monotonic() < deadline:
                status = phone.get_channel_status()
                require_condition(status["syncState"] == "behind", f"expected the syncState behind: {status}")
                time.sleep(0.1)
    return f"complete {fleet.wait_until_complete([phone]):.1f} s after the partition"


def read_history_ids(node: CaseNode) -> list[str]:
    """Returns the ids of all pages, oldest first."""
    ids: list[str] = []
    query = "limit=37"
    while True:
        page = node.send_request("GET", f"/v1/channels/{CHANNEL}/history?{query}")["body"]
        ids += [message["id"] for message in page["messages"]]
        if page["next"] is None:
            return ids[::-1]
        query = f"limit=37&before={page['next']}"


def check_fork_order(fleet: Fleet) -> str:
    """A post after the recovery of a fork follows both branches in every stream, and all histories are equal."""
    laptops = fleet.add_laptops(4)
    author = fleet.add_node("phone")
    fleet.save_posts(author, 200, POST_SIZE)
    for node in fleet.nodes:
        node.kill_process()
    for node in (laptops[0], author):
        node.delete_store()
        node.restart_process()
    fleet.start_branch(author)
    for _ in range(2):
        fleet.add_node()
    fleet.save_posts(author, 20)
    for node in laptops[1:]:
        node.restart_process()
    fleet.wait_until_complete([author])
    branch_ids = set(author.read_ids())
    require_condition([m["sequence"] for m in author.read_messages()].count(1) == 2, "the feed has not forked")
    merge_id = fleet.store_post(author)
    with fleet.post_continuously(fleet.nodes):
        time.sleep(2)
    fleet.add_node("phone")
    fleet.wait_until_complete(fleet.nodes)
    expected_history = read_history_ids(author)
    for node in fleet.nodes:
        require_condition(read_history_ids(node) == expected_history, f"node {node.index} has another history")
        device_ids = [message_id for _, message_id in DeviceReader(node).read_keys()]
        for ids in (node.read_ids(), device_ids, expected_history):
            require_condition(sorted(ids) == sorted(expected_history), f"the streams of node {node.index} differ")
            require_condition(branch_ids <= set(ids[: ids.index(merge_id)]), f"node {node.index} has {merge_id} early")
    return f"{len(expected_history)} messages on {len(fleet.nodes)} nodes"


def check_retry_after_store_loss(fleet: Fleet) -> str:
    """A retry of a saved post after a store loss does not hold back the author's next post in another channel."""
    reader_node, author, *_ = fleet.add_laptops(4)
    for node in fleet.nodes:
        node.send_request("PUT", f"/v1/channels/{OTHER_CHANNEL}")
    message_id = fleet.store_post(author, size=0, key="retried")
    fleet.wait_until_saved(author, message_id)
    author.kill_process()
    author.delete_store()
    author.restart_process(offline=True)
    fleet.store_post(author, size=0, key="retried")
    expected_keys = [(CHANNEL, message_id), *store_pairs(fleet, author, 1)]
    author.send_request("POST", "/v1/connect")
    wait_until(lambda: is_synchronized(author), CATCH_UP_LIMIT_S, "all posts are saved")
    time.sleep(SAVE_RECORD_DELAY_S)
    author.kill_process()
    reader = DeviceReader(reader_node)
    elapsed_s = wait_until(lambda: reader.read_keys() == expected_keys, CATCH_UP_LIMIT_S, "no saved post is held")
    return f"complete in {elapsed_s:.1f} s"

"""Promises 1, 2 and 5 in fleets whose shape the random schedule does not have."""

from __future__ import annotations

import time
from collections.abc import Callable
from contextlib import AbstractContextManager

from ..delivery_checks import CATCH_UP_LIMIT_S
from ..network import disable_segmentation_offload, limit_downlink, read_loopback_bytes, shape_downlink
from .fleet import CHANNEL, LINK_LIMIT_S, Fleet, require_condition, wait_until

# Long enough for several rounds of requests to holders.
UNSAVED_OBSERVATION_S = 10
DOWNLINK_KIB_S = 500
# Promise 2 applies up to 80%.
DOWNLINK_SHARE = 0.75
POST_SIZE = 8000
MAX_CHANNEL_COUNT = 512
# A lease ends 5 s after a kill, and a carrier then recruits another replica.
REPLACEMENT_DELAY_S = 30


def check_saving_needs_three_holders(fleet: Fleet) -> str:
    """Neither a device of another deployment nor a member with a full disk counts as the third holder."""
    nodes = fleet.add_laptops(4)
    author, full_node = nodes[1], nodes[3]
    fleet.save_posts(author, 1)
    foreign_node = fleet.add_node(authority_name="other-authority")
    with full_node.fill_disk():
        # The last page of a file may have room, so the post is larger than a page.
        message_id = fleet.store_post(author, POST_SIZE)
        time.sleep(UNSAVED_OBSERVATION_S)
        require_condition(author.get_post_state(message_id) == "stored", "a post was saved with two holders")
        require_condition(not foreign_node.get_peer_ids(), "a device of another deployment has a link")
        require_condition(not foreign_node.read_ids(), "a device of another deployment has messages")
    elapsed_s = fleet.wait_until_saved(author, message_id)
    fleet.wait_until_complete(nodes)
    return f"saved {elapsed_s:.1f} s after space was freed"


def check_phones_never_online_together(fleet: Fleet) -> str:
    """Replicas pass a crew's messages on, also when every original holder has since been replaced."""
    contact = fleet.add_node(firewall="public", follows=False)
    laptops = [fleet.add_node(follows=False) for _ in range(3)]
    author = fleet.add_node("phone")
    fleet.save_posts(author, 50)
    author.kill_process()
    for laptop in [*laptops, contact]:
        fleet.add_node(firewall=laptop.config.firewall, follows=False)
        time.sleep(REPLACEMENT_DELAY_S / 3)
        laptop.kill_process()
        time.sleep(REPLACEMENT_DELAY_S)
    reader = fleet.add_node("phone", "symmetric")
    return f"complete in {fleet.wait_until_complete([reader]):.1f} s"


def run_slow_catch_up(fleet: Fleet, limit_rate: Callable[[int, int], AbstractContextManager[None]]) -> str:
    """A backlog of 75% of what the downlink carries in 60 s arrives in those 60 s, process start included."""
    nodes = fleet.add_laptops(4)
    phone = fleet.add_node("phone")
    wait_until(phone.get_peer_ids, LINK_LIMIT_S, "the phone has a link")
    phone.kill_process()
    post_count = int(DOWNLINK_SHARE * CATCH_UP_LIMIT_S * DOWNLINK_KIB_S * 1024 / POST_SIZE) // len(nodes) * len(nodes)
    for node in nodes:
        fleet.save_posts(node, post_count // len(nodes), POST_SIZE)
    fleet.wait_until_complete(nodes)
    with disable_segmentation_offload(), limit_rate(phone.index, DOWNLINK_KIB_S):
        start_bytes = read_loopback_bytes()
        start_time = time.monotonic()
        phone.restart_process()
        wait_until(lambda: phone.get_channel_status()["caughtUp"], 2 * CATCH_UP_LIMIT_S, "the phone is caught up")
        elapsed_s = time.monotonic() - start_time
        sent_bytes = read_loopback_bytes() - start_bytes
        require_condition(len(phone.read_ids()) == post_count, "caughtUp was reported before the last message")
    fetched_count = phone.get_status()["counters"]["fetched_messages"]
    summary = f"{post_count * POST_SIZE / 1e6:.1f} MB in {elapsed_s:.1f} s, with {sent_bytes / 1e6:.0f} MB on loopback"
    summary += f" and {fetched_count} fetches of {post_count} messages"
    require_condition(elapsed_s <= CATCH_UP_LIMIT_S, summary)
    fleet.wait_until_complete([phone])
    return summary


def check_shaped_downlink(fleet: Fleet) -> str:
    return run_slow_catch_up(fleet, shape_downlink)


def check_policed_downlink(fleet: Fleet) -> str:
    return run_slow_catch_up(fleet, limit_downlink)


def check_overloaded_source(fleet: Fleet) -> str:
    """A phone serves three neighbors at once. As the only holder it must starve none of nine empty members."""
    laptops = fleet.add_laptops(4)
    source = fleet.add_node("phone")
    others = laptops + [fleet.add_node("phone", firewall) for firewall in ["cone"] * 3 + ["symmetric"] * 2]
    fleet.save_posts(source, 300, 65536)
    for node in others:
        node.kill_process()
        node.delete_store()
    for node in others:
        node.start_process()
    start_time = time.monotonic()
    wait_until(lambda: all(node.get_status() for node in others), LINK_LIMIT_S, "the nodes respond")
    fleet.wait_until_complete(others)
    elapsed_s = time.monotonic() - start_time
    require_condition(elapsed_s <= CATCH_UP_LIMIT_S, f"the catch-up took {elapsed_s:.1f} s")
    counters = source.get_status()["counters"]
    refusal_count = sum(count for name, count in counters.items() if "refus" in name)
    return f"complete in {elapsed_s:.1f} s, with {refusal_count} refusals counted by the source"


def check_key_reuse_after_store_loss(fleet: Fleet) -> str:
    """An author that cannot know of a key's first post publishes both payloads, and a true retry only one."""
    nodes = fleet.add_laptops(4)
    author = nodes[1]
    fleet.store_post(author, key="reused")
    retried_id = fleet.store_post(author, size=0, key="retried")
    fleet.wait_until_saved(author, retried_id)
    author.kill_process()
    author.delete_store()
    fleet.start_branch(author)
    author.restart_process(offline=True)
    fleet.store_post(author, size=0, key="retried")
    fleet.start_branch(author)
    fleet.store_post(author, key="reused")
    author.send_request("POST", "/v1/connect")
    fleet.save_posts(author, 1)
    fleet.wait_until_complete(nodes)
    message_count = len(nodes[0].read_ids())
    require_condition(message_count == 4, f"the stream has {message_count} messages, expected 4")
    result = fleet.try_post(author, 1000, key="retried")
    require_condition(result["status"] == 422, f"a known key with another payload gave {result}")
    return "both payloads were delivered"


def check_only_holder_with_full_disk(fleet: Fleet) -> str:
    """A replica that starts on a full disk still supplies its messages."""
    contact, holder, other_holder = fleet.add_laptops(3, follows=False)
    author = fleet.add_node("phone")
    fleet.save_posts(author, 50)
    for node in fleet.nodes:
        node.kill_process()
    for node in (contact, other_holder, author):
        node.delete_store()
        node.restart_process()
    with holder.fill_disk():
        holder.restart_process()
        return f"complete in {fleet.wait_until_complete([author]):.1f} s"


def run_partial_holder(fleet: Fleet, get_query: Callable[[], str]) -> str:
    """A follower that excludes history is listed as a holder only if its disk alone supplies the author's feed."""
    contact, author, _, absent_node = fleet.add_laptops(4)
    fleet.save_posts(author, 200)
    absent_node.kill_process()
    time.sleep(1)
    follower = fleet.add_node(follows=False)
    result = follower.send_request("PUT", f"/v1/channels/{CHANNEL}?{get_query()}")
    require_condition(result["status"] == 200, f"the follow failed: {result}")
    time.sleep(2)
    require_condition(follower.get_channel_status()["messageCount"] < 200, "the follower has excluded no history")
    message_id = fleet.store_post(author)
    time.sleep(UNSAVED_OBSERVATION_S)
    if author.get_post_state(message_id) == "stored":
        absent_node.restart_process()
        return f"it was no holder; saved {fleet.wait_until_saved(author, message_id):.1f} s after another returned"
    for node in fleet.nodes:
        node.kill_process()
    contact.delete_store()
    for node in (contact, follower):
        node.restart_process()
    return f"it was a holder, and supplied an empty disk in {fleet.wait_until_complete([contact]):.1f} s"


def check_holder_with_since(fleet: Fleet) -> str:
    return run_partial_holder(fleet, lambda: f"since={int(time.time() * 1000)}")


def check_paused_holder(fleet: Fleet) -> str:
    return run_partial_holder(fleet, lambda: "priority=paused")


def check_unfollow_with_unsaved_posts(fleet: Fleet) -> str:
    """Posts made offline are still saved after an unfollow and a kill, or after an edit of identity/channels."""
    nodes = fleet.add_laptops(4)
    api_author, file_author = phones = [fleet.add_node("phone") for _ in range(2)]
    for phone in phones:
        phone.restart_process(offline=True)
        for _ in range(10):
            fleet.store_post(phone)
    api_author.unfollow_channel(CHANNEL)
    file_author.stop_process()
    (file_author.data_directory / "identity" / "channels").write_text("")
    for phone in phones:
        phone.restart_process()
    return f"complete in {fleet.wait_until_complete(nodes):.1f} s"


def check_channel_limit(fleet: Fleet) -> str:
    """A phone follows 512 channels, and no more. With an empty disk it gets its saved post of each back in 60 s."""
    laptops = fleet.add_laptops(3, follows=False)
    phone = fleet.add_node("phone", follows=False)
    paths = [f"/v1/channels/channel-{index}" for index in range(MAX_CHANNEL_COUNT)]
    for node in (*laptops, phone):
        for path in paths:
            require_condition(node.send_request("PUT", path)["status"] == 200, f"PUT {path} failed")
    require_condition(phone.send_request("PUT", "/v1/channels/extra")["status"] == 409, "channel 513 was accepted")
    for path in paths:
        phone.send_request("POST", f"{path}/messages?wait=stored", b"post")

    def is_complete() -> bool:
        channels = phone.get_status()["channels"].values()
        return [(c["messageCount"], c["unsavedCount"], c["caughtUp"]) for c in channels] == [(1, 0, True)] * len(paths)

    save_s = wait_until(is_complete, CATCH_UP_LIMIT_S, "every post is saved")
    phone.kill_process()
    phone.delete_store()
    phone.restart_process()
    catch_up_s = wait_until(is_complete, CATCH_UP_LIMIT_S, "every channel is complete")
    return f"saved in {save_s:.1f} s, complete in {catch_up_s:.1f} s"

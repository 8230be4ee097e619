"""Invites, revocations and contacts (docs/membership.md and docs/operations.md)."""

from __future__ import annotations

import itertools
import time

from ..delivery_checks import CATCH_UP_LIMIT_S
from ..network import drop_packets
from .fleet import LINK_LIMIT_S, MESSAGES_PATH, CaseNode, Fleet, require_condition, wait_until

# Longer than several rounds of dials and handshakes.
UNLINKED_OBSERVATION_S = 12


def create_answer(fleet: Fleet, offerer: CaseNode, target: CaseNode) -> tuple[str, str]:
    """Returns the offer and the answer of a new invite."""
    offer = fleet.run_command("invite", "create", "--data", offerer.data_directory).stdout.strip()
    return offer, fleet.run_command("invite", "accept", "--data", target.data_directory, offer).stdout.strip()


def link_by_invite(fleet: Fleet, offerer: CaseNode, target: CaseNode) -> tuple[str, str]:
    offer, answer = create_answer(fleet, offerer, target)
    fleet.run_command("invite", "complete", "--data", offerer.data_directory, answer)
    wait_until(lambda: target.member_id in offerer.get_peer_ids(), LINK_LIMIT_S, "the invite opens a link")
    return offer, answer


def check_invites(fleet: Fleet) -> str:
    """Without any contact, a chain of invites is enough to save. A ticket works once, and not after a restart."""
    nodes = [fleet.add_node() for _ in range(4)]
    first, second = nodes[:2]
    offer, answer = link_by_invite(fleet, first, second)
    require_condition(first.get_status()["links"][0]["broker"] == "invite", "the link's broker is not invite")
    for path in ("/v1/disconnect", "/v1/connect"):
        first.send_request("POST", path)
    answers = [answer]
    result = second.send_request("POST", "/v1/invites/accept", offer.encode())
    if result["status"] == 200:
        answers.append(result["body"]["answer"])
    for used_answer in answers:
        first.send_request("POST", "/v1/invites/complete", used_answer.encode())
    _, stale_answer = create_answer(fleet, nodes[2], nodes[3])
    nodes[2].restart_process()
    nodes[2].send_request("POST", "/v1/invites/complete", stale_answer.encode())
    time.sleep(UNLINKED_OBSERVATION_S)
    require_condition(not any(node.get_peer_ids() for node in nodes), "a used or stale ticket has opened a link")
    for offerer, target in itertools.pairwise(nodes):
        link_by_invite(fleet, offerer, target)
    fleet.save_posts(first, 10)
    return f"complete in {fleet.wait_until_complete(nodes):.1f} s"


def check_revocation(fleet: Fleet) -> str:
    """A revocation reaches a member that was offline and survives restarts. The member's earlier messages remain."""
    nodes = fleet.add_laptops(5)
    revoked_node = fleet.add_node("phone")
    fleet.save_posts(revoked_node, 20)
    absent_node = nodes[4]
    absent_node.kill_process()
    arguments = ["--deployment", str(fleet.output_directory / "authority"), "--data", str(nodes[1].data_directory)]
    fleet.run_command("device", "revoke", *arguments, revoked_node.member_id)
    elapsed_s = wait_until(lambda: not revoked_node.get_peer_ids(), LINK_LIMIT_S, "the revoked member has no link")
    absent_node.restart_process()
    nodes.append(fleet.add_node(firewall="public"))
    fleet.save_posts(nodes[0], 1)
    fleet.wait_until_complete(nodes)
    revoked_node.contacts = [nodes[0].config, nodes[-1].config]
    for node in (*nodes, revoked_node):
        node.kill_process()
    for node in (revoked_node, *reversed(nodes)):
        node.restart_process()
    message_id = fleet.store_post(revoked_node)
    # An invite bypasses the contacts, so it shows that the member that was offline has the revocation itself.
    offer = revoked_node.send_request("POST", "/v1/invites")["body"]["offer"]
    result = absent_node.send_request("POST", "/v1/invites/accept", offer.encode())
    if result["status"] == 200:
        revoked_node.send_request("POST", "/v1/invites/complete", result["body"]["answer"].encode())
    time.sleep(UNLINKED_OBSERVATION_S)
    require_condition(not revoked_node.get_peer_ids(), "the revoked member has a link")
    require_condition(not any(message_id in node.read_ids() for node in nodes), "a later post has been delivered")
    require_condition(len(revoked_node.read_ids()) == 20, "the revoked member has received a later message")
    return f"the links ended in {elapsed_s:.1f} s"


def check_revoked_holder(fleet: Fleet) -> str:
    """A revoked holder is replaced by one whose disk alone supplies the post. Its own messages stay, and are marked."""
    contact, author, other_holder, revoked_node = fleet.add_laptops(4)
    fleet.save_posts(revoked_node, 1)
    message_id = fleet.store_post(author)
    fleet.wait_until_saved(author, message_id)
    new_holder = fleet.add_node(follows=False)
    arguments = ["--deployment", str(fleet.output_directory / "authority"), "--data", str(contact.data_directory)]
    fleet.run_command("device", "revoke", *arguments, revoked_node.member_id)

    def is_replaced() -> bool:
        holders = author.send_request("GET", f"{MESSAGES_PATH}/{message_id}")["body"]["holders"]
        return set(holders) == {node.member_id for node in (contact, other_holder, new_holder)}

    elapsed_s = wait_until(is_replaced, CATCH_UP_LIMIT_S, "the revoked holder is replaced")
    marks = [message["authorRevoked"] for message in author.read_messages()]
    require_condition(marks == [True, False], f"authorRevoked is {marks}")
    for node in fleet.nodes:
        node.kill_process()
    contact.delete_store()
    for node in (contact, new_holder):
        node.restart_process()
    wait_until(lambda: message_id in contact.read_ids(), CATCH_UP_LIMIT_S, "the new holder supplies the post")
    return f"replaced in {elapsed_s:.1f} s"


def check_learned_contacts(fleet: Fleet) -> str:
    """A device joins through a contact that it has only learned, also after that contact's change of address."""
    nodes = fleet.add_laptops(3)
    phone = fleet.add_node("phone")
    new_contact = fleet.add_node(firewall="public")
    fleet.save_posts(phone, 1)
    time.sleep(LINK_LIMIT_S)
    new_contact.kill_process()
    new_contact.udp_port += 1
    new_contact.restart_process()
    time.sleep(LINK_LIMIT_S)
    nodes[0].kill_process()
    fleet.store_post(nodes[1])
    phone.restart_process()
    elapsed_s = wait_until(phone.get_peer_ids, LINK_LIMIT_S, "the phone joins through the learned contact")
    fleet.save_posts(phone, 1)
    fleet.wait_until_complete([phone, new_contact, *nodes[1:]])
    return f"joined in {elapsed_s:.1f} s"


def check_udp_blocked(fleet: Fleet) -> str:
    """A linked phone whose UDP becomes blocked saves a post over TCP within the limit of promise 4, and receives."""
    nodes = fleet.add_laptops(4)
    phone = fleet.add_node("phone")
    fleet.save_posts(phone, 1)
    conditions = [f"meta l4proto udp ip {field} {phone.config.address}" for field in ("saddr", "daddr")]
    with drop_packets("audit_udp", conditions):
        fleet.store_post(nodes[1])
        elapsed_s = fleet.wait_until_saved(phone, fleet.store_post(phone))
        require_condition(elapsed_s <= LINK_LIMIT_S, f"the post was saved after {elapsed_s:.1f} s")
        fleet.wait_until_complete(fleet.nodes)
    return f"saved in {elapsed_s:.1f} s"

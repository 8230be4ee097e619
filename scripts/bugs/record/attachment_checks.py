"""Checks the attachments of a record against promise 1 and docs/attachments.md."""

from __future__ import annotations

import math
import random
import zlib
from dataclasses import dataclass, field
from operator import itemgetter
from typing import Any

PLAINTEXT_MARKER = "PLAINTEXT-MARKER"
ATTACHMENT_KINDS = dict.fromkeys(
    (
        "attachment_reply", "attachment_corrupt", "attachment_holder_lacks", "attachment_forgotten", "attachment_never_saved", "attachment_lost",
        "attachment_stored_again", "attachment_slow_resave",
    ),
    "attachments.md",
)
RESAVE_TIMEOUT_S = 60.0

Event = dict[str, Any]


def create_content(size: int) -> bytes:
    return (PLAINTEXT_MARKER.encode() + random.Random(size).randbytes(size))[:size]


@dataclass
class Attachment:
    put: Event
    saved_time: float = math.inf
    last_saved_time: float = 0
    holders: list[str] = field(default_factory=list)  # Those of the last `saved` reply.
    holder_times: dict[str, float] = field(default_factory=dict)  # holder -> the first `saved` reply that names it, since the last `stored`
    stored_again_time: float = math.inf  # The first `stored` reply after the last `saved` one.
    resave_count: int = 0
    resave_causes: set[object] = field(default_factory=set)  # Each explains one return to `stored`.
    holder_disks: dict[str, float] = field(default_factory=dict)  # disk -> the time of the first reply that names it
    deletion_time: float = math.inf  # The start of the author's first request that may have deleted it.


class AttachmentChecks:
    def __init__(self, checker: Any) -> None:
        """checker is the Checker, with its model built."""
        self._checker = checker
        self._events: dict[str, list[Event]] = checker.events
        self._attachments = {event["size"]: Attachment(event) for event in self._events["attachment_put"] if event["status"] in (200, 202)}
        self._damage_times: dict[int, dict[str, float]] = {size: {} for size in self._attachments}
        for event in self._events["attachment_damage"]:
            self._damage_times.setdefault(event["size"], {}).setdefault(event["disk"], event["time"])
        for times in self._damage_times.values():
            checker.inherit_times(times)
        for event in self._events["attachment_delete"]:
            attachment = self._attachments[event["size"]]
            if event["node"] == attachment.put["node"] and event["status"] != 409:
                attachment.deletion_time = min(attachment.deletion_time, event["start"])

    def run_checks(self) -> None:
        self._check_states()
        self._check_content()
        self._check_copies()
        self._check_final_fetches()

    def _report(self, kind: str, event: Event, text: str) -> None:
        put = self._attachments[event["size"]].put
        self._checker.report(kind, f"{event['disk']} at {event['time']}: attachment {event['size']} (put at {put['start']} on {put['disk']}/{put['channel']}) {text}")

    def _is_expired(self, attachment: Attachment, time: float) -> bool:
        checker = self._checker
        return attachment.put["channel"] in checker.setup["retained_channels"] and any(attachment.put["start"] < expiry < time for expiry in checker.expiry_times)

    def _is_intact(self, attachment: Attachment, disk: str, time: float) -> bool:
        return self._damage_times[attachment.put["size"]].get(disk, math.inf) > time

    def _may_be_handed_over(self, attachment: Attachment, disk: str, time: float) -> bool:
        """A holder that limits the channel deletes its copy once three other members have pinned it."""
        return bool(self._checker.budgets.may_be_limited(self._checker.disks[disk]["node"], attachment.put["channel"], attachment.put["start"], time))

    def _check_states(self) -> None:
        """Checks the author's replies, and collects the holders."""
        for event in sorted(self._events["attachment_put"] + self._events["attachment_status"], key=itemgetter("time")):
            if event["status"] not in (200, 202):
                continue
            attachment, reply = self._attachments[event["size"]], event["reply"]
            put, state = attachment.put, reply.get("state")
            if reply["size"] != event["size"] or event is put and (event["status"], state) not in ((200, "saved"), (202, "stored")):
                self._report("attachment_reply", event, f"has the reply {event['status']} {reply}")
            if event["disk"] != put["disk"] or event["time"] > attachment.deletion_time and state != "saved":
                continue
            if state == "saved":
                self._add_holders(attachment, event)
            elif self._is_expired(attachment, event["time"]) and attachment.saved_time < event["time"]:
                continue
            elif state is None:
                if not self._is_expired(attachment, event["time"]):
                    self._report("attachment_forgotten", event, "has no state")
            elif attachment.saved_time < event["start"] and not self._may_be_saved_again(attachment, event):
                self._report("attachment_stored_again", event, f"is stored; it was saved at {attachment.last_saved_time} on {attachment.holders}")
            elif event.get("is_final") and self._is_intact(attachment, put["disk"], event["time"]):
                self._report("attachment_never_saved", event, "is stored")
            elif attachment.saved_time < event["start"]:
                self._check_resave(attachment, event)

    def _may_be_saved_again(self, attachment: Attachment, event: Event) -> bool:
        """An author saves its copy again after a holder's revocation or loss of its copy, and after the loss of store/state, which has the receipts."""
        causes = [
            fault["time"] for fault in self._events["file_fault"]
            if (fault["disk"], fault["directory"], fault["file"]) == (event["disk"], "store", "state") and attachment.last_saved_time < fault["time"] < event["time"]
        ]
        causes += [holder for holder in attachment.holders if self._checker.revocation_times.get(holder, math.inf) < event["time"]]
        causes += self._list_disks_without_copy(attachment, event["time"])
        attachment.resave_causes.update(causes)
        return bool(causes) and len(attachment.resave_causes) > attachment.resave_count

    def _list_disks_without_copy(self, attachment: Attachment, time: float) -> list[str]:
        """Returns the holders' new disks between the put and time that are empty, or from a backup that may precede their receipt."""
        return [
            disk for disk, fields in self._checker.disks.items()
            if fields["node"] in attachment.holders and attachment.put["start"] < fields["time"] < time
            and (not fields.get("parent") or fields["backup_time"] < attachment.holder_times[fields["node"]])
        ]

    def _check_resave(self, attachment: Attachment, event: Event) -> None:
        """An author with its copy and three members in reach has saved it again RESAVE_TIMEOUT_S after the fleet's last loss of a store."""
        checker, put = self._checker, attachment.put
        checker.excuses["attachment_stored_during_replacement"] += 1
        attachment.stored_again_time = min(attachment.stored_again_time, event["time"])
        loss_times = [fields["time"] for fields in checker.disks.values()] + list(checker.revocation_times.values())
        start = max([attachment.stored_again_time, *(time for time in loss_times if time < event["time"])])
        window = checker.get_mask(event["start"] - RESAVE_TIMEOUT_S, event["start"])
        if start + RESAVE_TIMEOUT_S < event["start"] and checker.quorum_masks[put["node"], put["channel"]] & window == window and self._is_intact(attachment, put["disk"], event["time"]):
            self._report("attachment_slow_resave", event, f"is stored since {attachment.stored_again_time}")

    def _add_holders(self, attachment: Attachment, event: Event) -> None:
        checker, put = self._checker, attachment.put
        holders = [checker.names.get(holder) for holder in event["reply"]["holders"]]
        if len(set(holders)) != len(holders) or len(holders) < 3 or None in holders or put["node"] in holders:
            self._report("attachment_reply", event, f"has the holders {holders}")
            return
        attachment.saved_time, attachment.last_saved_time = min(attachment.saved_time, event["time"]), event["time"]
        is_resave = attachment.stored_again_time < event["start"]
        earlier_times = {} if is_resave else attachment.holder_times
        attachment.resave_count += is_resave
        attachment.holders, attachment.stored_again_time = holders, math.inf
        attachment.holder_times = {holder: earlier_times.get(holder, event["time"]) for holder in holders}
        for holder in holders:
            if checker.budgets.is_limited(holder, put["channel"], put["start"], event["time"], has_option=True):
                self._report("limited_holder", event, f"is saved on {holder}")
            disk = checker.get_disk(holder, event["time"])
            if checker.disks[disk]["time"] < put["start"]:
                attachment.holder_disks.setdefault(disk, event["time"])
        checker.inherit_times(attachment.holder_disks)

    def _check_content(self) -> None:
        for event in self._events["attachment_get"]:
            if event["status"] in (200, 206):
                expected = create_content(event["size"])[event["offset"] : event["end"]][: event["received_count"]]
                if (len(expected), zlib.crc32(expected)) != (event["received_count"], event["crc"]):
                    self._report("attachment_corrupt", event, f"has wrong bytes in the {event['received_count']} from offset {event['offset']}")

    def _check_copies(self) -> None:
        """A holder, and an author that has not deleted its copy, count and return every byte without a peer. A holder refuses the deletion."""
        for event in self._events["attachment_status"] + self._events["attachment_get"] + self._events["attachment_delete"]:
            attachment, disk = self._attachments[event["size"]], event["disk"]
            is_own = disk == attachment.put["disk"] and event["time"] < attachment.deletion_time
            if not is_own and attachment.holder_disks.get(disk, math.inf) > event["start"]:
                continue
            if self._is_expired(attachment, event["time"]) or not self._is_intact(attachment, disk, event["time"]):
                self._checker.excuses["attachment_copy_damaged_or_expired"] += 1
                continue
            if not is_own and self._may_be_handed_over(attachment, disk, event["time"]):
                self._checker.excuses["attachment_of_limited_holder"] += 1
                continue
            if event["type"] == "attachment_get":
                is_missing = event["purpose"] == "offline" and event["received_count"] < event["size"]
            else:
                is_missing = event["status"] == 200 and (event["type"] == "attachment_delete" or event["reply"]["storedBytes"] < event["size"])
            if is_missing and self._checker.has_condition(event["node"], "disk_error", event["start"], event["time"]):
                self._checker.excuses["error_during_disk_error"] += 1
            elif is_missing:
                self._report("attachment_forgotten" if is_own else "attachment_holder_lacks", event, f"gets {event['status']} {event['reply']} from {event['type']}")

    def _check_final_fetches(self) -> None:
        """One intact holder is enough, and so is a retirement that has confirmed other holders."""
        checker, last_fetches = self._checker, {}
        for event in self._events["attachment_get"]:
            if event["purpose"] == "final":
                last_fetches[event["size"], sum(end["time"] < event["time"] for end in self._events["phase_end"])] = event
        for event in last_fetches.values():
            attachment, time = self._attachments[event["size"]], event["time"]
            if event["received_count"] == event["size"] or self._is_expired(attachment, time):
                continue
            copies = {disk: start for disk, start in attachment.holder_disks.items() if self._is_intact(attachment, disk, time)}
            disks = [disk for disk in copies if checker.disks[disk]["time"] < time < checker.disks[disk]["end"]]
            loss_times = {disk: min(fields["end"], self._damage_times[event["size"]].get(disk, math.inf)) for disk, fields in checker.disks.items()}
            # The three members of a handover confirm their copies after the holder's limit, so only their later losses count.
            disks = [disk for disk in disks if sum(other != disk and loss_time < time and self._may_be_handed_over(attachment, disk, loss_time) for other, loss_time in loss_times.items() if loss_time > attachment.put["start"]) < 3]
            if disks or checker.is_handed_over(copies, time):
                self._report("attachment_lost", event, f"gets {event['status']} and {event['received_count']} bytes; intact holders: {disks}")
            else:
                checker.excuses["every_attachment_copy_erased"] += 1

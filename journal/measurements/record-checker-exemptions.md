# Four exemptions of the record's checker, read against the promises

`scripts/bugs/record/check_record.py` accepts more than its first version in four places. A model that wrote none of them compared each with
the promises. One was wider than they allow, and is now narrower.

| Exemption | Promise | Verdict |
| --- | --- | --- |
| A null `messageCount` | 2: a holder whose disk cannot be read is out of reach | The first version had no null, and failed on one with a type error. A null is a violation together with `caughtUp`, or without a recent disk fault. **Too wide:** a full disk also excused it, but promise 1 has a holder serve its log without free space. A full disk now excuses it only while that disk has shown no message of the channel, since it can prevent the creation of a log. |
| `exclusion_ended_during_read` | 3: the device stream does not wait for history that is not owed | Justified. The node orders a message before the client stamps it. The exemption needs an exclusion within the same request, and at most 0.5 s before the stamp. |
| `pruned_predecessor` | 2 and 3: what retention has ended is not owed | Justified. The first version excused an expired predecessor only until the reader had a message of its feed. The later one excuses the same messages when a post of another channel reveals them afterwards: those that were posted before the feed's first delivered message was stored. A gap inside a feed still needs a `pruned` notice. |
| `corrupt_message` | 3: both branches of a restored author are kept | Justified. A retry can be answered with a second id, and a delivery may have any id that the author returned for that post. Payload, channel and author are still compared, and two posts with one id are a violation. |

## Corrections where the checker reported correct behavior

A model that wrote none of the product made these. The letters are those of [the closing runs](closing-runs.md#recorded-loads) and of
[the final check](final-recorded-check.md#reports). The checker counts each exemption in its output, except A, F, M, the identification in E, the short count and the two orders.

| Report | Now accepted | Still reported |
| --- | --- | --- |
| A: 400 for `since` | The value is more than a day ahead of a clock that the node may have read. | Every other 400 |
| E: a listed post without a payload | Its id identifies it, while the private channel is unfollowed. | An unknown id, another author's post, and every omission |
| E: a saved post listed as stored | That channel's log was damaged after the post, and no copy has been in reach for 30 s since. | The final list; the post's state by id |
| M: other offsets after the deletion of a channel's directory | The deletion begins a new log, as a restore does. | A changed offset within either log. A cursor of the old log that skips a message of the new one, which was not checked before. |
| N: `unreadable` after an addition | The member has not had the administrator in reach for 30 s, nor delivered a later post of it. | Any later one, and any in the device stream |
| Final C: an offset without a message | It can stand for a removal before the reader's first message, or history pages show it as backfill. | An offset that any stream has delivered; a gap in an author's messages |
| Final D: no start, with an error for `store/lock` | Every open or `stat` in the store fails. | A start that fails while only writes or syncs fail |
| Final F: 409 for a change of members | The administrator has unfollowed the channel, as for every other request. | Every other |
| Final H: a plain read ends early | It has `Baltic-Truncated: pruned`, in a channel with retention, and the next offset never had a message. | Every other |
| A saved post listed as stored after a revocation | A later post of that feed names the revoked holder, as `docs/replication.md` says. | The final list; the post's state by id |
| A short `unsavedCount` | A disk error is active, and the status lists the channel in `uncountedChannels`. | Every other |
| A retry of a saved post answers `stored` | Retention or eviction has removed the post, so its author signs it again as a repeat. | `stored` without such a retry, or after the next `saved` |
| Two orders of one post in history pages | It has expired, and devices show it with two timestamps: one never had the original. | Every unexpired post |
| An aborted history page | An unfollow of that channel overlaps the request. | Every other |

The load now restarts a node whose reply asks for that, after a start with an unreadable `outbox` or `state`. Such a store is read-only until a restart,
and seed 391003 had 1,185 reports of one node that never got it.

Two checks are stricter. A `pruned` error needs retention or the reader's own limit; any was accepted before. A restored store's cursors are now
checked in each channel without retention, where one such channel used to turn the check off for all.

A second model read the change of `check_record.py` for these rows, but not the two new modules. It accepts them: each excuse needs the recorded
fault or request that causes it, ends at a deadline of the promises, and hides no missing, repeated or reordered message.
The five rows that were added after 22a7c092 were read only in this table, and the change for a limited holder's handover not at all.

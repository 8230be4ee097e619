# Independent runs with budgets and attachments

A tester, a model that wrote none of the product, ran these on one shared 32-core machine, at load averages of 12 to 65. Each seed ran once, on two or three cores.
No run lost a saved post or attachment, or returned a wrong byte. Two recorded loads still have one report each (P and Q).
Commit 9148f9ff differs from 93997efc in one product file, `HolePuncher`.

## Random histories

| Seeds | Commit | Failures |
| --- | --- | --- |
| 1,000 without disk faults, from 93100000 | bc3228e1 | None |
| 500 with disk faults, from 1000093200000 | bc3228e1 | 1000093200412 |
| 500 with power losses too, from 2000093300000 | bc3228e1 | None |
| 300 with budgets, from 3000093400000; 200 with power losses, from 2000093500000 | 68a76f6e | 2000093500062 |
| 120 with power losses, from 2000093600000; 100 with budgets, from 3000093700000 | 93997efc | None |

Both failures are a `forgotten_backlog` that the model should not report. In the first, a device was `behind` while it repaired a message; the model now knows that case.
In the second, it was behind on a lost message of an author, and became current 0.8 s after that author's revocation, as `docs/catch-up.md` says. The model now excuses that for 2 s after the device has learned the revocation of an author whose post it lacks.
A first start of seeds 93100000 to 93100008 ended in its setup, because the copied build lacked a fixture.

## Fixed scripts

| Run | Commit | Result |
| --- | --- | --- |
| The external bug scripts, 213 scripts | bc3228e1 | 201 pass. The other 12 have lost their premise, and their ports pass. |
| 53 of the external cases; the ports of `private_key_quota` and `joint_join_claims_caught_up` | bc3228e1 | Pass |
| `many_channel_burst_stalls_delivery` | 0f3bbc96 | Passes |
| The ports of `named_authors_exhaust_heap` and `joint_join_claims_caught_up` | 68a76f6e | Pass |
| 12 cases on punching, TCP, `caughtUp`, floors, order and idle channels; the port of `joint_join_claims_caught_up` | 59a98e2d | Pass |
| `symmetric_direct_link`, `tcp_only_network` | 9148f9ff | Pass |
| The external acceptance tests | 22a7c092, 93997efc, 9148f9ff | Passes |
| `check_upgrade.py --seed 39` from 1ca26f4, d823aec, c5910364 and 4dfb187f; `baltic demo` | 93997efc | Pass |

Of the 12, five add unknown ids to a private channel, four call `readNext()` without a cursor, and one posts to a read-only store: those end in their setup.
`removed_member_stream_truncated` and `wrong_clock_moves_other_posts` fail, because they expect the answers that accepted decisions replaced.

## Recorded loads

`run_load.py` has the new features `max_bytes`, `on_demand`, `evict` and `attachments`, which are `$BUDGET` below, and the fault `damage_chunk`. Their rules were written from the promises and
the user docs. All runs have `--nodes 8 --max-lines 20`. *Full* means, with the variables of [the earlier check](final-recorded-check.md#commands):

```sh
--features $FEAT,$BUDGET --faults $BASE,$NET,$DISK,damage_chunk,damage_chunk,damage_chunk --rate 15 --fault-interval 2 --fault-scale 0.5
```

The checker was corrected between the runs, so the last column has what it reported when each run ended.
[The corrections](record-checker-exemptions.md#corrections-where-the-checker-reported-correct-behavior) name what each still reports.

| Seed | Commit | Options | Posts | Attachments | Faults | Reports |
| --- | --- | --- | --- | --- | --- | --- |
| 391001 | bc3228e1 | `$BUDGET`, power losses | 1,337 | 62 | 37 | 5 `false_complete`: live messages in flight |
| 391002 | bc3228e1 | `$BUDGET`, restores, `--survivor` | 1,534 | 57 | 64 | 2: a read after an eviction; a cache behind on erased posts |
| 391003 | bc3228e1 | Full, at 12 posts/s | 1,644 | 81 | 49 | 1,185 of a read-only store that was never restarted; 2 failed starts; a skip before a reader's first message |
| 391004 | 0f3bbc96 | Full | 2,301 | 97 | 66 | 3 of new offsets and a leading gap; 2 `unsaved_count` of a read-only store |
| 391005 | 0f3bbc96 | Full | 2,173 | 94 | 41 | 6 of attachments that were `stored` while `state` was unreadable; a page that an unfollow aborted |
| 391006 | 0f3bbc96 | `$BUDGET`, forks, `--survivor` | 1,649 | 68 | 91 | 1 `offset_gap` (O) |
| 391007 | 0f3bbc96 | No feature, `$BASE` | 2,315 | | 16 | None |
| 392001, 392002 | 22a7c092 | Full | 1,683; 1,832 | 86; 94 | 62; 65 | One 409 each, for a change of members in an unfollowed channel |
| 392003 | 22a7c092 | Full | 1,768 | 91 | 48 | 2 of a retry of a pruned post |
| 392004 | 22a7c092 | `$BUDGET`, retention, many evictions | 3,304 | 128 | 151 | 1 of the same kind |
| 392005 | 22a7c092 | `$BUDGET`, `--retire-all` | 1,289 | 59 | 79 | 2 listed private posts whose id no reply had given |
| 393001 | 68a76f6e | Full | 2,207 | 84 | 66 | None |
| 393002 | 68a76f6e | Full | 1,891 | 87 | 58 | 7 reads that ended at a gap; 20 of attachments that were saved again after the loss of `state` |
| 393003 | 68a76f6e | Full | 1,980 | 84 | 55 | 8 such reads; 10 posts listed after a revocation |
| 394001 | 59a98e2d | Full | 1,710 | 92 | 63 | None |
| 394002 | 59a98e2d | Full | 1,562 | 90 | 56 | 1 `unsaved_count` (P) |
| 394003 | 93997efc | Full | 2,342 | 110 | 57 | 1 `stored_list` (Q) |
| 394004 | 93997efc | `$BUDGET`, power losses, damaged chunks | 1,751 | 54 | 61 | None |

With the corrections, 392001 to 392003 and 393001 to 393003 are clean. **No three consecutive full seeds were clean without a correction.**
The record of 391004 lacks the field that would excuse its `unsaved_count`.

- **O. Differs from the docs.** A cache skipped a backlog before its reader's first message. Two of the skipped messages then arrived as backfill, and the reader got no `pruned`,
  which `docs/retention.md` says that it gets. No promise owes it that history. The checker accepts it at a cache. It was not run again on a later commit.
- **P. Not proved.** A status had `unsavedCount` 0, the device lost power within 70 ms, and the post was `stored` again for 5 s. It had had three links for a second, one to a follower that had delivered the post.
  Presumably the post was saved, and the power loss dropped the record of that. The record cannot show the two replicas.
- **Q. Documented.** An author with an erased store retried a batch, which was saved on a new branch. It then recovered the original branch with the same ids, and listed those posts for a second, until it had saved that branch again.

A full run evicts in one to three caches and completes up to three `evict` calls, so the focused seeds carry most of that coverage.
Since 6b2198d3 a limited holder hands its attachments over. Seeds 394002 to 394004 were checked with an exemption for that rule, written before their results.

On 391007 and 391001, 70 of 72 mutations were detected. The mutation for the other two had chosen a post to which they do not apply; it is corrected, and causes both.
The mutations were not run again after the later corrections.

## As a user, on real processes

| Subject | Commit | Result |
| --- | --- | --- |
| `notify` against a local server: 500, 302, a hang, kills, two webhooks, a restart and the loss of the store, bad URLs | bc3228e1 | Every id was reported, without payloads. No case caused `gap: true`. |
| Retention of attachments, with two days | bc3228e1 | Own, pinned and cached copies go after the period. An unsaved one and another channel's stay, and a step of the running clocks deletes nothing. |
| Only one other member without a limit | 22a7c092 | A post and an attachment stay `stored`, and `doctor` says why. Both are saved 2 s after two more members are linked. |
| Display names in stores that d823aec, c5910364 and 4dfb187f wrote | 93997efc | All are there offline, also after a kill. A new device gets them from one upgraded holder. |

## Second readings

These come from reading; no test was run against a reverted fix.

| Change | Verdict |
| --- | --- |
| `OpenFaultBugsTest` | Stricter: both seeds are required. But no fix is named for 124160, which failed with 2 of 9 shifted warm-ups. That slow relay is not in the known issues. |
| `loopback_node.py`, replaced by the common driver | Weaker in two points. `check_upgrade.py` retried a 503, and now fails again. A graceful stop ends in a kill after 10 s, where it failed after 60 s; that check stops only the earlier release so. Its other timeouts are equal or shorter. |
| `TestStore` | Stricter: it also requires that each message arrived in order. |
| `FormerHistoryTest` in cd351403 | As strict: the fixture still has exactly the earlier release's layout. |
| `unreadable` in `check_record.py` | As strict as the docs allow: only a channel's stream, for a device that is no member, whose reader stays before those posts. |
| `ChannelDirectoryTest` with one full shard | As strict: 60 s without a settlement prove that it is full. |
| `BeaconReplayTest`; `ReadErrorTest.skipsTombstonesThatStayUnreadable` | Stricter |
| `RandomFaultTest` with `LostMessages` | As strict as promise 2 allows. *Saved* includes what an author has recovered, which is a known issue. |
| `Application.checkState` during a repair | Accepted: one channel, for 30 s, and earlier evidence still counts. |
| `RestoredClockTest` | Inverted towards later pruning, with both bounds asserted |
| `DeviceStreamTest` with a dropped record | Accepted: the reader is still refused, and the docs have the new error. |
| The seeder of `joint_join_claims_caught_up`; the port of `named_authors_exhaust_heap` | The same counts and timeouts |
| `BirthdayPuncherTest`, `HolePunchTest` | The same bounds, on the new schedule. Eight punches now get 20 s instead of 10, which their author's account omits. |
| The testbed's silent public device (0fa4c863) | As hard, except that blocked TCP resumes up to 0.2 s sooner. |

## Not run

`shared_core_fleet`; real `steady` with 900 devices; `audit_promises.py`; `scripts/bugs` apart from the 15 ports; the external bug scripts and most cases on a commit after bc3228e1;
a recorded load across an upgrade; the retention of attachments as a user after 6b2198d3; the dashboard.

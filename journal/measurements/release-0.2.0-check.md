# The recorded check of release 0.2.0

A tester, a model that wrote none of the product and none of its fixes, ran real processes on five cores of one shared 32-core machine. Each seed ran once, and the tables have every run.
No run lost a saved post or attachment, delivered a duplicate, returned a wrong byte, disclosed a private text, or had a false `caughtUp` or an isolated member.
It found [nine faults of the product](#faults-of-the-product). Six are fixed, one of them in part; one is now documented, and two are known issues.

## The promises, and what checks each

*Load* is `scripts/bugs/record`, with the kinds of violation that it reports. *Audit* is `audit_promises.py run --features`, and *case* one of its `cases`.

| Promise | Source | Recorded check |
| --- | --- | --- |
| `saved` means synced by the author and three distinct other members | Promise 1 | Load: `holder_set`, `holder_unreachable`, `holder_lacks_message`. Cases `power_loss`, `saving_needs_three_holders`. |
| One returning holder is enough, also without following or free space | Promise 1 | Load: `lost`, with `--survivor`. Audit. Cases `only_holder_with_full_disk`, `phones_never_online_together`. |
| A stored post is retried until it is saved; its state, list and count are right | `library.md`, `http-api.md` | Load: `never_saved`, `slow_save`, `post_forgotten`, `saved_regressed`, `saved_understated`, `stored_list`, `unsaved_count` |
| A retirement erases no last copy; a revoked holder is replaced | `replication.md` | Load: `lost` with `--retire-all`, `revoked_holder`. Case `revoked_holder`. |
| Only retention or the device's own limit deletes | Promise 1, `retention.md` | Load: `early_pruning`, `false_pruned`, `early_eviction`. Audit. |
| Catch-up within 60 s | Promise 2 | Load: `late`. Audit. Case `shaped_downlink`. |
| `caughtUp` is never false, nor 30 s late | Promise 2 | Load: `false_caught_up`, `stale_caught_up`, `behind_forgotten`, `slow_caught_up`. Audit. Cases `caught_up_after_wake_up`, `backlog_evidence`. |
| Each author's order, without gaps or duplicates, also across channels and forks | Promise 3 | Load: `channel_order`, `device_order*`, `sequence_gap`, `duplicate`, `device_hold`, `device_stream_incomplete`. Audit. Case `fork_order`. |
| A cursor resumes exactly, or the reader is told | Promise 3 | Load: `offset_changed`, `offset_gap`, `false_offset_mismatch`, `unreported_gap`, `short_read` |
| A key posts at most once, and refuses another payload | `library.md` | Load: `key_changed_id`, `conflict_accepted`, `false_conflict` |
| History pages are complete, causal and the same on all devices | `library.md` | Load: `history_*`. Audit. |
| No isolation above 30 s | Promise 4 | Load: `isolated`, `channel_isolated`. Audit. Case `udp_blocked`. |
| Nothing is left half done; refusals have a retry delay | Promise 5 | Load: `half_open_link`, `handshake_leak`. Cases `join_burst`, `refusals_with_retry_delay`, `unsaved_post_limit`. Grafts show only by their effects. |
| Each link has a broker and a single-use ticket | The brief | Load: `link_fields`. Audit. Case `invites`. A record cannot show the tickets themselves. |
| Only members read a private channel | `private-channels.md` | Load: `secrecy`, `non_member_post`. Audit. `audit_private_channels.py`. |
| An attachment is saved by three holders, one is enough, and no byte is wrong | `attachments.md` | Load: `attachment_*`, with a scan for plaintext. `check_attachments.py`. |
| A limited device is no holder, hands over first, and keeps its limit | `budgets.md` | Load: `limited_holder`, `eviction_without_handover`, `limit_exceeded` |
| An on-demand channel gets no traffic; a page from peers is truthfully `complete` | `budgets.md` | Load: `on_demand_traffic`, `false_complete`, `page_unavailable` |
| `syncChannels` ends by its timeout, and its result is true | `budgets.md` | Load, **new:** `sync_timing`, `sync_false_caught_up`, `sync_unsaved_count` |
| `notify` reports each id at least once, or a gap, and no payload | `budgets.md` | Load, **new:** `notification_missing`, `notification_content`, `notification_false_gap` |
| The traffic totals never fall | `budgets.md` | Load, **new:** `traffic_totals`. Their size is not compared with the network's. |
| SIGTERM closes the node | `library.md` | Load, **new:** `failed_stop`. Case `shutdown_responses`. |
| Options persist; errors are the documented ones | `library.md`, `http-api.md` | Load: `options_lost`, `unexpected_error`, `request_timeout`, `crash` |

No recorded check covers the library's futures and threads, digests, display names, the attachments' quotas and bandwidth, the dashboard, Android, or any figure of speed or scale.

## Recorded loads

All have `--nodes 8 --max-lines 20`. *Full* is [the earlier definition](independent-runs.md#recorded-loads) with the features `sync` and `notify`, which 461001 to 461003 lack.
The last column has what the checker reported when the run ended. Capital letters are faults of the product, and small ones [corrections of the checker](#corrections-of-the-checker).
Seeds 461003 to 461005 and audit 461101 ran at once, and starved one another at a load average of up to 108.

| Seed | Commit | Options | Posts | Attachments | Faults | Reports |
| --- | --- | --- | --- | --- | --- | --- |
| 461001 | 39b34fda | Full | 2,420 | 113 | 49 | B |
| 461002 | 39b34fda | Full | 1,787 | 103 | 54 | E, a |
| 461003 | 39b34fda | Full | 1,563 | 80 | 41 | C, b |
| 461004 | 39b34fda | Full | 1,241 | 106 | 48 | None |
| 461005 | 39b34fda | Full | 1,366 | 100 | 62 | H |
| 461006 | 39b34fda | Full | 2,400 | 96 | 58 | None |
| 461007 | 39b34fda | Full | 1,650 | 83 | 49 | B, H, c |
| 461008 | 39b34fda | Full | 2,406 | 110 | 47 | B |
| 461009 | 39b34fda | Full | 2,342 | 115 | 56 | D |
| 461011 | 39b34fda | 14 syncs, budgets, power losses | 1,029 | 51 | 63 | None |
| 461012 | 39b34fda | 28 syncs, budgets, retention, forks | 2,087 | 97 | 90 | B, F, and H, which the checker then excused |
| 461013 | 39b34fda | Budgets, `--survivor` | 1,432 | 36 | 57 | d |
| 461014 | 39b34fda | Budgets, `--retire-all` | 1,320 | 52 | 28 | G |
| 461015 | 39b34fda | Budgets; route, pause and resource faults | 1,435 | 80 | 66 | None |
| 461016 | 39b34fda | No feature | 1,722 | | 17 | None |
| 462001 | b3ef92a4 | Full | 2,058 | 98 | 56 | None |
| 462002 | b3ef92a4 | Full | 1,586 | 91 | 65 | None |
| 462003 | b3ef92a4 | Full | 2,237 | 95 | 63 | I |
| 462004 | b3ef92a4 | Full | 2,132 | 106 | 52 | e |
| 462005 | b3ef92a4 | Full | 2,243 | 104 | 52 | H |
| 462006 | b3ef92a4 | An upgrade from 4dfb187f; retention | 2,810 | | 44 | f |
| 463001 | 7b34e648 | Full | 2,121 | 89 | 60 | None |
| 463002 | 7b34e648 | Full | 2,701 | 93 | 59 | None |
| 463003 | 7b34e648 | Full | 2,088 | 97 | 61 | None |
| 463004 | 7b34e648 | Full | 2,271 | 78 | 68 | None |
| 463005 | 7b34e648 | Full | 2,149 | 102 | 56 | H, I |
| 463011 | 7b34e648 | No feature, few faults | 4,695 | | 15 | None |
| 464001 | 8fbe45a7 | Full | 2,065 | 109 | 57 | g |
| 464002 | 8fbe45a7 | Full | 2,069 | 100 | 53 | G |
| 465001 | bd7c0bcc | Full | 2,395 | 113 | 55 | H, h |
| 465002 | bd7c0bcc | Full | 2,179 | 91 | 65 | None |
| 465003 | bd7c0bcc | Full | 2,006 | 91 | 66 | None |
| 466001 | 4d3d081c | Full | 1,591 | 116 | 60 | None |
| 466002 | 4d3d081c | Full | 1,658 | 86 | 63 | None |
| 466003 | 4d3d081c | Full | 1,445 | 95 | 72 | None |

**The three seeds on 4d3d081c, which followed the round's last fixes, are clean**, also under the checker of 39b34fda, which has none of the corrections.
That is partly chance: 5 of the 18 full seeds from b3ef92a4 on showed G, H or I, which remain. Seed 462002 is clean only with correction c.
Seeds 461013, 462004, 462006 and 464001 are clean only with the correction that each caused.

A full run has only one to three syncs and at most one completed `evict`, so 461011 and 461012 carry most of that coverage.
Each of the 81 kinds was caused by its mutation, on 461011, 461012, 461014, 461016 or 463011. Nine needed other records than the first three, and two of those a change of the mutation. The mutations were not run again after corrections g and h.

## Other recorded runs

| Run | Commit | Result |
| --- | --- | --- |
| Audits 461101 and 465101, with `--features` | 39b34fda; bd7c0bcc | Pass, with 9,597 and 11,239 posts |
| `check_attachments.py`, seeds 461201 and 465201 | 39b34fda; bd7c0bcc | Pass, with 240 and 252 saved attachments |
| `audit_private_channels.py`, seed 463101 | 7b34e648 | Passes |
| 15 of the audit's 34 cases, seed 464101 | 8fbe45a7 | Pass |
| Audit 466101, with `--features`; `check_attachments.py`, seed 466201 | 4d3d081c | Pass, with 11,367 posts and 192 saved attachments |

## Faults of the product

| | Fault | State |
| --- | --- | --- |
| A | `baltic notify` skipped new ids without a gap, after a loss of the store that preceded its first notification. Found by reading; `first_notify_position_skips` failed 3 of 3 runs. | Fixed in 4a5a7ec4 |
| B | A handover made an author a holder of its own attachment. Under its own limit it then deleted that, and its status had no state (`handover_disowns_attachment`). | Fixed in bd2fd2c5 |
| C | An author signed no [release below its own floor](../bugs/order/no-release-below-own-floor.md), so a device stream held 66 messages to the end of the run. The first guesses, a paused or on-demand channel, were wrong. The first fix covered only evictions, but the run's floor came from retention. | Fixed, apart from the case that its entry names |
| D | `limited` was false while the log could not be opened. | [Fixed](../bugs/clients/small-wrong-answers-of-loads.md) |
| E | A post's state was a 500 if its read found the index damaged. | Fixed |
| F | `evicted` was true while drafts were unsaved. They were saved later. | Fixed |
| G | A cache answers 404 for an own post that it has recovered and then evicted. | Unchanged, and now in `docs/budgets.md`. The checker still reports it. |
| H | A saved post or attachment is reported as `stored` again, after a power loss, a failed write or sync, or damage. A retry during a read error did the same, which is fixed. | Known issue |
| I | An attachment's `storedBytes` is 0 for about 10 s after a read error. | Known issue |

**The report of load 394002 is H, and the save was true.** `power_loss_forgets_receipt` cuts the power of the author and all three holders just after a `saved`. In 5 of 5 rounds the post was then `stored`,
all four devices had it offline, and it was saved again. Without the power loss it stayed `saved` in 5 of 5. A first version with one post a round showed nothing, presumably because a save after an idle second is synced at once.

## Corrections of the checker

Each rests on a sentence that is older than these runs. A second model read a to c and doubted a; none has read the others. For a short time the checker also excused E and three forms of H; no document allowed that, so they are violations again.

| | Now accepted | Source |
| --- | --- | --- |
| a | A device stream holds a post behind one that was lost unsaved with its revoked author's disk. | `operations.md`: "If it will not return, run `baltic release`." |
| b | A non-member of a private channel is complete only with as many messages as the others have. It counted as complete with none. | Promise 2 |
| c | A read error of 10 s counts as damage, for the list of stored posts. | `storage.md`: "After 10 s the messages count as damaged" |
| d | A cache's evicted copy does not count as a surviving one. | Promise 1 |
| e | `offset_mismatch` for a resume by `after_id`, if an earlier store served that id and offset with another cursor | `operations.md`; the limit on resuming by offset |
| f | Two orders of an expired repeat that kept its timestamp. Its sequence number identifies it. | `retention.md`: "Only a device that never had the original delivers such a repeat." |
| g | A reader from the start lacks a predecessor that this log had delivered first, on the other branch of a fork, and has removed. | `retention.md`: such a reader is not told of earlier removals. Its exception for "a gap within an author's messages" can be read to cover this case. |
| h | A page without its messages and with `complete` false, after 10 s of read errors | As c, and `library.md` on `isComplete` |

## Second readings

These come from reading, except where a seed is named. The later rows are changes of this round.

| Change | Verdict |
| --- | --- |
| `FloorTest`, on a gap's hash | As strict: it requires another hash than the predecessor's, and the same one after a rebuild. `PrunedPrefixTest` adds pruning. |
| `BudgetHistoryTest.cursorBehindGapOfLostStoreIsRejected` | Stricter: an expected failure became a test of one exact error. Promise 3 requires that the reader is told, by either error. |
| The model's excuse for seed 4000000000035 | **Rejected.** It did not require the lost `state` that its comment named, and hid fault B. It is deleted. |
| The confirming click in three dashboard tests | As strict. Their assertions are unchanged, and `unfollowsOnlyAfterAConfirmation` tests the first click alone. |
| `ReadErrorTest.skipsTombstonesThatStayUnreadable` | Stricter: exact marks in both states. |
| The checker's truncated read, list after a revocation, short count, two orders, and 409 for members | Accepted; each is documented. |
| The checker's retry of a removed post | **Too wide:** at a cache, a post without a known offset counted as evicted even at floor 0. Narrowed. |
| The checker's attachment that is `stored` again | **Too wide:** any revocation excused it. It now needs a holder's. The excuses for a lost `state` and an active disk error remain, and are forms of H. |
| The checker's handover of attachments (4476aa43) | **Too wide:** any three losses after the put excused a missing attachment. Now only losses of other disks after the holder's limit do. A limited holder's own copy is still unchecked. |
| `stop_process` killed a slow node silently | **It could hide a hang in `close`**, and now fails. None of the 612 graceful stops in the loads was slow or had another exit code than 0. |
| Model changes f77e7e08, a86b30fc, 271bce69, fdea04e5 and 50e18d86 | Accepted: each is documented behavior or a limit of the promises. The first covers every kind of evidence for 2 s, where the docs name one. |
| `OfflineChannelFixture`; two seeds that left `OpenHistoryBugsTest` | As strict. The seeds must now pass, but run only among the slow histories. |
| `RandomFaultTest`'s expected failure has new seeds | Accepted, since it cannot fail a build. The five old seeds pass by timing, and no longer run. |
| `SocketTransportTest`, `post_ends_grant_delay` | As strict: the same assertions and timeouts. |
| `SiteReturnTest` | Stricter than promise 2. Its two expected failures are known issues. |
| The fleet drops packets to a killed contact | As hard for the dialers, and easier for the other devices on that machine than in earlier runs. The fleet no longer tests a refused dial. |

## Doubts of a second reader

A model read four of the checker's corrections, and accepted 2d46bfc4. The other three are wider than their reasons, and are **not narrowed yet**. The three closing loads do not depend on them.

| Commit | Too wide because |
| --- | --- |
| 4d3d081c | It does not require the read error to last 10 s. |
| bd7c0bcc | It requires no fork, and leaves the stream's other readers unchecked for that predecessor. |
| 7b34e648 | It also excuses resumes by cursor, and expired repeats skip `history_causality`. |

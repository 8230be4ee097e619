# The closing runs of the known bugs

A tester, a model that wrote none of the product, ran these on one shared 32-core machine, at load averages of 12 to 48. Each seed ran once.
No run lost a saved post. Four random histories with a wrong answer or a stall are open, as are six of 150 with budgets.

## Fixed scripts

| Run | Commit | Result |
| --- | --- | --- |
| The external acceptance tests | a2b35730, 62dd1649 | Passes |
| `check_upgrade.py` from 1ca26f4, d823aec, c5910364 and 4dfb187f; `baltic demo` | a2b35730 | Pass |
| 55 of the external cases | a2b35730 | 48 pass. `private_key_quota` adds random ids, which `add-member` now refuses; it has a port. |
| The other six, which later work was to fix | a2b35730 | Fail |
| Of those, `dead_contact_data`, `idle_direct_rooms`, `many_revocations`, `slow_uplink_repeats_posts`, `start_rereads_store` | 62dd1649 | Pass |
| `metered_phone_downloads_unfollowed_channel` | 118b6b88 | Passes |

Not run: `joint_join_claims_caught_up` and `named_authors_exhaust_heap`, which import moved classes, and `shared_core_fleet`.
The first attempt of `many_channel_burst_stalls_delivery` found its fixed port in use, and started no fleet.

## Recorded loads

Each has eight nodes. `$FEAT`, `$BASE`, `$NET` and `$DISK` are those of [the earlier check](final-recorded-check.md#commands), with `revoke` twice.

| Seed | Commit | Options | Posts | Deliveries | Faults | Reports |
| --- | --- | --- | --- | --- | --- | --- |
| 771001 | a2b35730 | `$FEAT`, `$BASE,$NET`, upgraded from 4dfb187f | 3,370 | 107,300 | 50 | 16 `unexpected_error` (A) |
| 771003 | a2b35730 | `$FEAT`, `$BASE,$NET,$DISK` | 4,172 | 127,170 | 36 | 1 `short_read`, 1 `history_incomplete` (B) |
| 771005 | a2b35730 | Upgraded from 1ca26f4, with the features that it has | 1,692 | 54,864 | 40 | 13 `repeat_reports_stored` (C) |
| 771006 | 7724ca85 and the fix of B | `$FEAT`, `$BASE,$NET,$DISK` | 4,536 | 157,910 | 38 | 190 `unexpected_error` (D), 5 `stored_list` (E) |
| 771007 | 62dd1649 | 60 posts/s, power losses, `--survivor` | 5,995 | 268,648 | 50 | None |
| 771008 | 7e1a70d4 | `$FEAT`, `$BASE,$NET,$DISK` | 6,639 | 183,946 | 44 | 354 `offset_changed` (M), 1 `unexpected_error` (N) |

Seeds 771002 and 771004 ended in their setup, because the tester asked release 0.1.0 for private channels and retention.

- **A. Correct.** A node whose clock was 400 days behind refused a `since` of the true date.
- **B. A fault, fixed.** After a read error in a private channel's `state` at the start, reads returned an empty stream until the next attempt, up to 10 s later.
  They now fail with `DAMAGED`: `PrivateReadAfterReadErrorTest`, seen to fail. The history page was empty too, but said `complete: false`, and is unchanged.
- **C. A bug of release 0.1.0.** All precede the upgrade.
- **D. The checker** did not know `unreadable`. The reader had been removed. The checker now accepts that code from a read by a device that is no member; this change has had no second reader.
- **E. Understatements.** An unfollowed private channel's post is listed without its payload, as documented. After the truncation of a segment, its author listed saved posts as stored for some seconds.
- **M. The injected fault.** All concern one channel of one node, whose directory had been deleted. Its reader got 410 `offset_mismatch`.
- **N. Correct.** A removed member got `unreadable` 15 ms after the administrator had added it again.

## Random histories

| Seeds | Commit | Failures |
| --- | --- | --- |
| 1,000 without disk faults, from 88400000 (600) and 88500000 (400) | a2b35730 | F, G |
| 300 with disk faults, from 1000088300000 | a2b35730 | H |
| 700 with power losses too, from 2000077100000 | a2b35730 | K, L |
| 300 from 88700000, and 300 from 2000088600000 | 7724ca85 and the fix of B | I |
| 150 with budgets, from 3000088800000 | 118b6b88 | Three needless `pruned` errors (27, 31, 55) and two wrong pages (17, 103), not traced; 38 resembles J |
| 250 from 89000000, and 250 from 2000088900000 | 7e1a70d4 | None |
| The 33 cases of `RandomHistoryTest` | b18d525e | J |

- **F, G. Open: wrong order across channels** (88400530, 88500372). A period is extended, and pruned history returns. `OvertakenMessages` marks it as backfill only if
  it finds the successor in a followed log. In F retention had removed the successor, and in G its channel was unfollowed, as added trace output showed.
  A fix needs a record, outside the logs, of the floors by which the device stream has passed a dependency.
- **H. Open: one device prunes 15 messages that are a minute old** (1000088300080); the other holders keep them. It was restored from a backup of its running store.
  The channel's holding times had confirmed times without three days of downtime, and the restored process then counted those days. That much was traced.
  Presumably the device's `state` was copied before the first process dismissed the downtime, and the channel's `state` after. A holding time could name the confirmation that it counts from.
- **I. Open: a held device stream** (88700280). A restored author forks a feed whose other branch its peers have pruned. A device with an empty store stays `behind`
  by one message in that feed, and holds the author's post in another channel. This was read from the trace, and not confirmed in the code.
- **J. Fixed by a4a36360: offsets moved, and the reader was told** (2000000000002). A power loss zeroed an unsynced sector of an `.index`.
  Recovery resumed from a checkpoint and checked only that file's length. The segment's copy of the same header was damaged later, and the checkpoint was lost
  later still, so the rebuild dropped 247 messages, which peers supplied again. A checkpoint now syncs the index files that it covers. Seed 3000088800038 passes on 7e1a70d4.
- **K. The harness, fixed** (2000077100112). A close ran one worker task inside another, which deadlocked the only thread: `VirtualThreadsTest`, seen to fail.
- **L. Probably the model** (2000077100025). A device was `behind` while it repaired a damaged message, and `current` afterwards with the same count. Its later reads passed.

`OpenHistoryBugsTest` has F, G and I as expected failures, and H among the seeds that later timing hides.

## As a user, on real processes

| Subject | Commit | Result |
| --- | --- | --- |
| Cursors, malformed positions, `pruned` before the first message, `tail`, backfill | a2b35730 | As documented |
| `retire` with the only copy of history that four peers had pruned | a2b35730 | Exits with 1, as documented; the one peer without that floor fetched the history |
| A revoked administrator, an appointment, a removal | a2b35730 | As documented. The revoked device's own `add-member` answers 200, and has no effect on others. |
| A read-only file system | a2b35730 | It serves its channel streams, and a peer in 0.5 s. The device stream answers 500, and commands say that no node is running; `docs/operations.md` now says so. |
| Attachments: sizes, ranges, bad references, 145 puts under 11 rounds of kills and ext4 power losses | 7724ca85 | Every author and listed holder had every byte offline. One holder with only `attachments/` served 40 of 40, also into a damaged cache. |
| `max_bytes`, `on-demand`, pages from peers, `evict`, `sync`, under kills and power losses | 118b6b88 | No eviction before three holders; 1,300 messages in order without a gap; the limit holds |
| A cache of 8 MiB returns to 400 messages of 50 KB | 118b6b88 | At 8 Mbit/s it skips the backlog and receives 3.4 MB. On an unshaped link it downloaded all of it, in 3 of 3 runs. |

A first test of the read-only store did not see its two posts at the peer in 60 s. It wrongly required one order of two authors and printed no stream, so that run is unexplained.
Not tested: `notify`, retention of attachments, the dashboard.

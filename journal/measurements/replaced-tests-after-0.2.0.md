# Tests that were replaced after release 0.2.0

A model that wrote none of the changes read each test and script that lost a line between 3c98c371 and 0220f406. It read the diffs, and ran only what the tables say.
Changes of signatures and formatting, added cases, and the patterns of expected failures are omitted. So are the changes of the loads, apart from the record's checker.

## Weaker, and restored

| Test | Verdict |
| --- | --- |
| `ShardedDirectoryTest.settlesEachFollower...` (27b8e1e4) | The old test was not wrong: the product misses its 5 s. In 5 of 16 seeds one follower needs 5.5 to 12.7 s, and in the test's own seed 5.5 s. The 5 s are back as an expected failure, and the test with the allowance stays beside it. |
| `extension_saved_at_empty_logs` | The added wait is stricter. But any failure of the command passed, and so did a holder with 1 of 10 posts. It now requires the refusal's text and all posts, and passes. |
| `PrivateKeyDurabilityTest.outsidersPost...` (4d6fc60f) | It accepted any error with a resume cursor. It now requires `UNREADABLE`, and passes. |
| `OpenHistoryBugsTest` (ef739acf, 6b46e70c) | Five seeds ran nowhere any more. 3000043001314, 3000043000792, 5000000300064 and 5000000300102 pass, and are now among the earlier failing histories; 3000043000792 passes only by timing. 5000000300058 still fails, and a directed expected failure has its cause. |

## The promise has changed

Each new test is exact for the new behavior, but an app gets less than the old test required.

| Test | Verdict |
| --- | --- |
| `appointment_removes_readmitted_member`, `revocation_voids_earlier_readmission`, three cases of `RosterChangeTest` | A replaced administrator can sign the same statements later, so the old expectation admitted an intruder. The member is now denied, told, and must read everything after `add-member`. The second script's control now omits the removal, since the revocation is no longer the trigger. `set-administrator` still prints that member under "members kept". |
| `late_post_joins_complete_page` | The old script was impossible: a reader sees the same whether or not an offline member has posted. The new one requires the exact page, stream and position on three devices. |
| `MemberGrantTest` | `keyDisclosed` is always true, because the store may be a backup. Two tests of `false` are gone. That the undone addition reads nothing is still asserted. |
| `PostOrderTest`, `RecoveredOrderTest` (022c6073) | `forget-backlog` now releases a saved predecessor, as `operations.md` says. Until that call, both still forbid a release. |
| `PrivateChannelTest`, `PrivateKeyDurabilityTest` (4d6fc60f) | A non-member's post now gives each reader one `UNREADABLE` in place of a silent skip. |
| `missed_extension_deletes_attachment` | No holder can obey a policy that it cannot get. The command must now fail twice without the holders, and the same final assertion follows its success and a kill of all nodes. |

## As strict or stricter

| Test | Verdict |
| --- | --- |
| `RootElectionTest.deadRootIsReplacedWithFewMerges` | The old test was wrong: with a mean of 3.7 and a deviation of 1.3, six seeds exceed 4 after about a quarter of all changes of timing. 60 seeds include those six, and detect a higher mean more often. The mean is 3.78, so about a tenth of such changes will still fail it. It passes. |
| `reply_backoff_outlasts_outage` | It still requires 35 s between dials, and now waits for both ends' links to expire, which removes a false pass. It fails on 0.2.0 for its stated reason, in one run. |
| The retention scripts, the audit, `RetentionTest`, `PruningScheduleTest`, `RestoredClockTest` (68560ee3) | They simulated downtime with the step that must now count as none, so without the boot clock they would prune nothing. No assertion changed. Only `unobserved_clock_step_prunes_early` raises a negative offset, which stays a step. No script reboots; `MeasuredDowntimeTest` and `PruningScheduleTest` do. |
| `DurableSaveTest.delayedRecordCountsOnlyHoldersThatStayedLinked` | The old test required the bug: `saved` by holders whose links had closed. The new one has both outcomes. |
| 6af866c9 | One expected failure of `SiteReturnTest` became a test. The rest is a constructor's argument. |
| `MembershipRecoveryTest` (5baa0771) | Stricter: a half-open link is never reported, and its connection must close. |
| `audit_client.py` | A setup accepts an extension that one member has confirmed, which is all that 0.2.0 required. Only 0.2.0 can still appoint without a credential, so it does that step. |
| `stale_policy_loses_to_future` | Stricter: an unsaved policy no longer ends the script with a pass. |
| `RetainedArchiveTest`, `BudgetTest`, `AttachmentSavingTest`, `shared_key_drops_dependency`, `full_disk_restart_forgets_removal` | Only the setup changed, to keep the premise. `AttachmentHandoverTest` has the author's completed handover, which `AttachmentSavingTest` no longer reaches. |
| `WriteAheadLogTest`, `HungSyncTest`, `DiskAttachmentStoreTest`, `loggedPostWhoseEpochIsLost...` | They accepted an error or a loss, and now require the data. A block that a failed sync has dropped is still never pinned. |
| `ReadErrorTest`, `TombstoneTest` | Exact marks, with one more field. |
| `CommandOutcomeIT`, the dashboard's tests | The URL's token now ends with the process, and `remove-member` waits for `saved` by default. The port must still persist. |
| `PageCheck` (b374f23b) | The 20 s were the model's own. The timeout grows only while a running device has a slow link, though by the time of all posts on the slowest one. |
| `SequenceJumpCheck` (6f613fa1) | A feed continues its longest branch, so the old comparison was wrong. |
| `check_record.py`, `TestStore`, `run_bugs.sh` | The removed lines are excuses, a constant that became a field, and a comment. |

## One checker for records

`check_record.py` has taken over `check_strict.py`. It now reports what either did.

| Rule | Before |
| --- | --- |
| `delivered_lost`, `acknowledged_lost`, `other_channel_error`, `full_disk_holder`, `hung_sync_holder` | Unchecked |
| `complete_page_changed` | Only limited devices' pages were checked. |
| Damage excuses a loss only in its own log, and a refused cursor only after a deletion or a second fault. | Any damage on the disk excused both. |
| Only a retry in that feed excuses a gap in its sequence, unless the reader omits history. | Any second disk of the author did. |
| Only a new follow or an eviction excuses a device stream's refused cursor, and only an own unfollow another order. | Any unfollow of that device; of any device |
| No status is `caughtUp` without a link. | Allowed for 1 s |
| A `stored` reply to `wait=stored` counts for the list and the count of unsaved posts. | Ignored, for a bug of c5910364 |

One excuse is new. An attachment may be `stored` again once for each listed holder that was revoked, wiped, or restored from before its receipt. It must be saved again after 60 s with three members in reach.
Two remain that a reader has doubted: a post behind the lost one of a revoked author waits for `baltic release`, as documented, and a limited holder's own copy of an attachment is unchecked.

Each load ran once, on 64944b13, with eight nodes on three busy cores.

| Seed | Options | Posts | Faults | Reports |
| --- | --- | --- | --- | --- |
| 571001 | Budgets, attachments, syncs; power and store losses | 1,551 | 66 | None |
| 571002 | No feature, few faults | 3,155 | 8 | None |
| 571003 | Full | 1,958 | 54 | `offset_gap`, `slow_caught_up` |
| 571004 | `run_crash_load.py`, with forks | 1,578 | 58 | `channel_order`, `device_order` |
| 571005 | `max_bytes`, attachments; store losses, revocations | 1,247 | 42 | None |
| 571006 | `max_bytes`, `bulk`; kills | 1,749 | 33 | None |

The earlier checker makes the same four reports.

- **571004 has a wrong order.** An author stores A, and saves B in another channel. It is wiped, recovers B, posts C after B, and then its client retries A. One device stream has B, C, A, and another C, A, B, which reverses one channel.
  A cycle through the retry is the likely cause. Two attempts in virtual time gave B, C, A, but never C before B.
- The `offset_gap` is backfill of expired posts, which `retention.md` allows. The checker accepts that only at a cache or after a `pruned` error, and is unchanged.
- The `slow_caught_up` is a cache that was still fetching among restores. It is not traced.

Each of the 89 kinds was caused by its mutation: 86 on 571001, 571002 or 571004, `sync_false_caught_up` and `notification_missing` on 571003, and `early_eviction` on 571006.
The five new kinds of `storage_checks.py` have fired only on mutations. The mutations of the narrowed rules add the fault that used to excuse them.

## From 0220f406 to a422d3aa

Another model that wrote none of these changes read the diffs of the existing tests, the checkers and the fleet runner. It ran only what the tables say, and no script.
Between 0220f406 and ded54f90 it read the tests named below. Signatures and added cases are omitted again.

### Weaker

| Change | Verdict |
| --- | --- |
| 5 s between a replay's batches at a run's end (7138423e) | It applied to every node, though only one that catches up is throttled. The 2 s are back for a device that is `caughtUp` from 5 s before its last batch, and `DeviceStreamCheckTest` has both cases. For the others it stays weaker, and follows the delay that `library.md` now documents. The runner also waits up to 4 s longer after a replay. |
| The runner's buffered record (24e1a6a5) | `FleetIT` kills a runner, and the checker never required the receipts of the lost 200 ms. The gain was not measured, so the buffer is removed. `RunRecordTest` passes. |
| An author answers on the live lane (802b3441) | `FakeLink` limits only the bulk lane, so four tests lost their slow link without a change to them. One of `SyncStateTest` failed on its premise, and has the limit on both lanes now; the reader wrote that change. `resumesFetchBelowFloorAfterRestartedComparisons`, `fetchesForkIfEachResponseArrivesAfterItsTimeout` and `fetchesSlowCoveredBranch...` pass with that limit too. A probe of the fake link found no other in 25 classes that limit it. |
| The threshold of 128 messages (ee62cea8) | No test changed, but the product kept a wrong `caughtUp` so that `SlowAuthorTest` passed. That test [no longer depends on it](../bugs/order/indirect-follower-claims-caught-up.md). The threshold is removed, and the expected failure of `IndirectSourceTest` is a test. |
| `SaturatedUplinkTest` behind a symmetric NAT (95fbeefe) | A passing case became an expected failure, with its seed and limit, and was listed as a known issue. It is a test again after a fix of the product, and passes. |
| `PageCheck` (b374f23b) | No promise gives the 20 s, and the timeout stays finite. But it grows by all channels' posts on the slowest link, even if the page does not use that link. Not tightened. |
| The excuse `attachment_stored_during_replacement` | Any return to `stored` was reported, although a holder's lost copy must cause one. Each lost disk now excuses one, and the limit of 60 s is new. A backup from before the first `saved` reply counts as lost even if it has the copy. |
| The firewall's read pauses (a8711736) | Rates, queues and losses still apply to each packet. But a process that gets no CPU time during a pause now has its packets at their sending times, not as one burst into the queue. That is closer to a real link, and more lenient than the firewall of 0.2.0. |

### As strict or stricter

| Change | Verdict |
| --- | --- |
| `uplink_capacity` (729b825e) | No demand is higher than before and the supply is the same, so it exempts no further return. `beyond_nat_mappings_count` exempts nothing. `CapacityCheckTest` passes. |
| `DesugaredJarIT` | It links every class of the rewritten packages, not only the lambdas and their hosts. The linking was always the check, not the list of methods. |
| `SequenceJumpCheck` (6f613fa1) | The same for a feed without a fork. After one it misses only a jump to a number that the reader has passed on another branch. |
| `UnwritableDisks` (05837286) | It omits only a read-only disk whose store has no lock and no post. The random draws are the same. |
| `clock_support.py` (63b7f08a) | The scripts' three days now pass on the boot clock too, without which nothing is pruned. No assertion changed. |
| `FakeLink.isCongested` | It is true for a suspected link, as in `ActiveLink`. |
| `LargeChannelRecruitTest`, `SharedRelayTest`, `DownlinkTest`, `PacketBundlerTest`, `LambdaDesugarerTest` | The earlier cases and limits remain. |
| `open.txt` | Two scripts must now pass. |
| `UntracedHistoryTest` (e40e6eff) | An expected failure that no longer reached its case is replaced by `HeldFeedGapTest`, which the reader did not read. Its seed runs nowhere now. |

### Passing by their seeds

- `SlowAuthorTest` exceeds its limit of 1.5 in 2 of 24 runs with seeds 1 to 8: 1.86 and 1.80.
- `SharedRelayTest` with a queue of 21 ms passes, but [its cause of failure remains](../decisions/last-punch.md), and no expected failure or known issue shows it.

### The product's paced and postponed work

The reader also read `MaintenancePacer` and its users, `EvidenceStore`, the postponed scans, the skipped state updates and the delayed syncs. It found no lost evidence, and no missed event that gives a wrong claim.
Tests on fake links showed two bugs of a422d3aa.

- After a postponed scan, a channel is `caughtUp` for 0.7 s although a header named a missing saved post over 15 s before. `finishPostponedScan` moves an author's next candidate up without resolving it.
- A metered author serves up to 128 own messages to an eager peer, although others hold them: 6.0 MB, against 60 KB without 802b3441's live lane.

By reading only: 0.2.0 does not read the chunks of `EvidenceStore`, so it would lack that evidence on a store that this build has left amid a large backlog.

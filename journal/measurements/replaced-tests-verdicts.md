# Second reading of the replaced tests

A model that wrote none of these changes compared the old and new versions. The verdicts come from reading: no replaced test was run against a reverted fix.

## Grants for every member

Weaker:

- `key_arrival_has_no_event` tested a key that arrives when the administrator returns. The grant now comes with the log and is decrypted after 10 s, which is also the script's delay, so either path can satisfy it. Listing the device by appointment would restore the old case. `KeyArrivalEventTest` remains.
- `UndecryptedGrantTest.lastRecipientWithoutLogWaits` and `PrivateKeyDurabilityTest.memberWithAnUnknownCredentialReadsASoleMembersPost` are as strict for new additions, but no longer record the loss for a member that an earlier release or an appointment listed. Both accept any `BalticException` as the refusal. The first no longer tests a wait, so its name is false.
- Random histories now add members only by credential, so they never exercise the lookup by id.

Stricter: `private_saved_without_grant` requires `saved`, `PrivateChannelIT` requires the refusal, and random histories have lost the exemption for a post without a key recipient.

As strict: the other five changed cases of `UndecryptedGrantTest` and four of `PrivateKeyDurabilityTest`, `LostStoreKeyTest`, `PrivateRetirementTest`, `PrivateChannelTest`, `WithheldKeyTest`, `KeyDistributionTest`, and the three operator scripts that list a member by appointment. Each keeps its assertions. `private_key_quota`, `removed_member_evicted_grant`, `appointment_large_roster`, `interrupted_roster_skips_post` and the three `private_full_disk` scripts keep their counts and timeouts.

## Roster authority

- `RevocationTest` is as strict: the byte limit grows by the id's 8 bytes, with the same margin of 10%.
- `RosterChangeTest` is stricter: both cases run against the order of wall time.
- `returningMemberAcceptsAnAdditionThatTheRevokingNodeLacked` and `formerAdministratorGrantsKeysOnlyUntilThePartitionEnds` require less than the expected failures that they replace, but only by the accepted undecidable cases. Both assert the reported access and the exact messages.
- `revocation_splits_members` is weaker in one respect. It asks the product whether the revoking node has the addition, and selects its assertions by the answer. A node that never produced an attestation request would pass. Each of the two cases should be forced.

## Floors and forks

- `FloorOrderTest.ordersMessagesOfAnEarlierReleaseAboveTwoFloorsAgainstTheirTimestamps` is weaker. It passes in another scenario. The old one, with floors that are already stored, still misorders according to its author, and has lost its test. It should stay as an expected failure beside the new one: the accepted limit covers only pruned headers, and these were excluded by `since`.
- The three `holdsMerge` tests are inverted as decided, and require both the wait and the later delivery. The test of an unreadable holder has three more cases. `FloorReasonTest` and the two `PrunedPrefixTest` cases assert exact results under the new rule, and are as strict for streams.
- `FakeLog.getPostIds` and `PrunedPrefixTest.readPostIds` now omit backfill. Unchanged assertions that use them no longer notice a message that is stored as backfill. `FloorReasonTest` now requires fetching history that has expired on its holder, which it used to forbid.
- Random histories lose two exemptions and gain one, for a post that may be pruned and whose successor was delivered. That matches promise 3, and history pages must still have the post.

## Cursor reads and the read-only store

- The ported client programs are as strict: they keep duplicates and their expected values.
- The `consumerTimeout` case of `StageReads` is weaker, as the new contract implies. The application now waits for a running consumer, where the library used to prevent the duplicate.
- `CursorReadTest` covers the new rule. The cases of `ReadAfterTimeoutTest` and the callback case of `MissedBatchTest` tested an API that no longer exists.
- `bad_outbox_sector_stops_node` is stricter on serving, since the follower is empty for each file. It accepts any 5xx status as the refusal, and does not check that the node acknowledges nothing.
- `stat_error_erases_outbox` keeps its final assertion, but now restarts the node after any failed post, also in the control. That is slightly weaker: it should require the read-only error.
- `unreadable_outbox_shows_zero_unsaved` and the new version of `ReadErrorTest` are as strict.

## Post order, copies and limits

- `IndexRebuildTest` changes only its fixture, and `FrontierTest` requires all 33 dependencies. Both are as strict.
- `RetainedArchiveTest.repeatsAgeCheckAfterStoreFailures` is as strict for an age check that reads no message.
- `copiesMessagesWithWrongClockForOnePeriodOnly`, which exists only in a patch, is weaker: it omits the old test's restart after the clock step. It needs that restart before it is applied.
- `RepeatedPostTest`, `ResumeAfterIdTest` and `wrong_clock_moves_other_posts` assert the answers of three accepted limits. `ResumeAfterIdTest` does not check that a resume by offset is marked as unverified.

# Checks on real processes

Each ran once, on commit de41b31b, which precedes the backfill changes.

**Direct message.** Seven nodes ran in network namespaces, the author and two phones behind NATs. After the post was saved, the author was killed and its data directory erased. All holders were killed, and one restarted.

| Addition | Saved, with the phone offline | Read from the one holder |
|-|-|-|
| By printed credential; the phone had never run | 0.27 s | 10.5 s after following |
| By id while connected; the phone had never followed | 0.13 s | 10.1 s after following |

The 10 s are the documented delay before a device decrypts a grant to its credential. In the second run, the first post after both phones had stopped took 6.9 s to be saved. An unknown id was refused with 409 after 10.4 s, and a truncated credential with exit code 2. Neither added the device.

**Removal.** In both runs a device that was removed before it first followed fetched all three posts of a group, and read none in the channel's stream, its history or the device stream. The remaining member read the author's posts from before and after the removal. The removed device reported `access=removed`, but its stream returned 200 with an empty body instead of an error.

**Load and faults.** `run_load.py --seed 390171` ran 12 nodes with the default faults and all features except `legacy`. It had 30 faults, 10,594 posts, all saved, and 440,231 deliveries. `check_record.py` found no violation. It excused 20,249 excluded and 7,216 pruned predecessors. No feed forked, and no device was revoked, so the new revocation rule was not checked on real processes.

# Verdicts on the stream errors, floors, evidence and write-ahead log

A model that wrote none of these changes compared each old and new version. It did not run the old versions again.

| Test | Old | New | Verdict |
|-|-|-|-|
| `removedMembersChannelStreamHasEachReadablePost`, `removed_member_stream_truncated` | One read has every readable post | The read gets `UNREADABLE`, and the resumed one has the rest | As strict. The test also requires all posts after a new addition. |
| `postBeforeAnAdditionIsUndoneDisclosesNoEarlierPost` | The first batch lacks the secret | The whole stream lacks it | Stricter |
| `deviceStream…RecordOfLogThatCannotBeOpened` | Expected failure: the reader passes the record | `DAMAGED`, and every message after the repair | Weaker on progress, as the rule for streams orders. The README lists the held stream. |
| `waiting_http_reader_misses_pruned_gap` | The client repeats its request | It presents `Baltic-Cursor` | As strict for a client that follows the documentation |
| `PrunedStreamIT`, `IndexRebuildTest`, `ReadErrorTest` | | The trailer needs `TE`; renamed methods | As strict |
| `StreamReader` of the histories | Any other error is a violation | `UNREADABLE` is allowed in a channel's stream, for a device that was removed or revoked | As strict: the reader stays before those posts, so each is still owed after an addition |
| `FakeLog.getPostIds`, `HistoryFetchTest`, `FloorReasonTest` | Streamed posts only | All posts, and exact lists of the streamed ones and of backfill | Stricter |
| `copiesMessagesWithWrongClockForOnePeriodOnly` | No copy of a message whose clock is ahead | One copy within the period and none after it, for both signs, with the restart | As strict. A forward step just before a restart counts as downtime, and is not tested. |
| `FloorOrderTest`, stored floors of `since` | Expected failure: the author's order | The timestamps' order, for both true orders | Weaker. The argument holds, because both orders leave the same records and the stream must not wait for excluded history. The requirements' list of undecidable cases does not have this one, since peers still hold the header. `docs/promises.md` lists it. |
| `givesAncestorAndBackdatedForkTheSameAnswer` | The fork is streamed | A gap, the history page and marked backfill | Weaker, with a sound argument. It is not in the requirements' list either; `docs/promises.md` lists it. |
| `retire_paused_counts_pruned_holders` | Ten posts in the default stream | Ten in history pages, and in order with `backfill=true` | As strict on loss. Promise 3 allows the default stream to omit them. |
| `UnverifiedOfferTest` | Expected failures: never `CURRENT` | `expiredOfferCount` is 1 whenever `caughtUp` is true | Weaker, as the accepted limit implies, and it asserts the truthful answer |
| `saveCostsNoStatementInEveryNamingChannel` | Exactly the earlier rooms; fewer than 120 statements | At least those rooms; fewer than 30 signed and 120 sent | As strict on counts. It no longer bounds the size of a statement. |
| `losesOnlyDamagedPostOfRewrittenFile` | Damages the first post | The same byte, behind the id block | As strict |
| `SyncCostTest` | The default limits | Without the write-ahead log | As strict for direct rounds, which a store at rest still uses |
| `requestsAtItsOwnPaceOnlyWhilePushesQueue` | Counts pushes at the last post | The same limits, one batch interval later | As strict, given the ordered batching. Judged from its author's description. |
| `BirthdayPuncherTest` | Bounds every socket; 448 probes; 128 sockets at once | Bounds the punching sockets; 448 probes in each of two rounds; 384 at once | Slightly weaker: nothing bounds the sockets that measure the NAT. Reported to its author. |
| `Device.mayLackOriginal` of the histories | Every duplicate is a violation | On a device with a budget, the duplicate of a post that was signed again is only counted | Weaker: promise 3 has no such exemption, and 8 of 300 seeds need it. It belongs in the known issues. Judged from its author's description, and reported. |

After this reading, their authors removed `Device.mayLackOriginal` and bounded all descriptors in `BirthdayPuncherTest`.

| Test | Change | Verdict |
|-|-|-|
| `segmentThatCannotBeRestoredCountsAsDamagedAfterATimeout` | An I/O error replaces the full disk, for which a new test requires that nothing is lost | Stricter |
| `stat_error_erases_outbox`, `revocation_splits_members` | Requires the read-only error; runs three revokers | Stricter |
| `key_arrival_has_no_event` | An appointment lists the device, so that its key arrives later | As strict |
| `joint_join_claims_caught_up` | One import | Equal |
| `check_upgrade.py` | The common driver | The same assertions; its timeouts were not compared |

# Second readings of changed fault tests

A fault test that is wrong may be replaced only by one as strict, and someone who did not write the change checks it.
These readings were done by a model that wrote neither the product nor the tests. Earlier ones are in
[promise-audit.md](promise-audit.md).

## `BroadcastTest.requestsAtItsOwnPaceWhilePushesOverloadItsLink` (a723084): not as strict

The commit raised the test's posts from 100 to 60,000 bytes, and in the same change made a device with few channels keep
its parent unless pushes exceed about 32 KB/s. With the old posts put back on 729f503, the test fails: the phone still has
one eager peer. So the workload was changed to fit the code.

The old expectation was doubtful: 100 B/s of pushes cannot cause a queue of 2 s, and no promise requires a phone to leave
the tree. But the edit also dropped the only case with small posts behind a stalled catch-up, and left the new threshold
tested from one side. With only that one assertion removed, the old case passes: 515 messages and one parent after
recovery. Verdict: restore the 100-byte case beside the new one, with its final assertions unchanged, and assert that the
phone keeps its parent. The test now has both rows.

## `RandomFaultTest` (238c1ba): stricter than its predecessor, and accepted

Every condition that the test had at 20 s is kept or narrowed, and two are added. Measured on 729f503:

| Version | Seeds | Result |
| --- | --- | --- |
| 238c1ba | 0 to 199 | Passes. The outbox is checked at 20 s for 1,168 of 1,600 devices; the other 432 had an empty outbox too. |
| The first version (31c5677), with every check at 20 s | 0 to 1,499 | 15 seeds fail, the first being 349. |
| 238c1ba | Those 15 | Passes. |

The first version demanded that an author publish within 20 s even when its own earlier messages exist on no device. No
promise sets that deadline, so the exemption is justified. Two gaps remain against the first version. Surviving posts are
checked only at 320 s, though at 20 s each should be in the log or in an outbox; that assertion passes on the 200 seeds.
And none of the 20 default seeds reaches the 5-minute wait, so seed 349 should join them.

## The audit's outbox exemption: narrowed

`scripts/audit_promises.py` excused a missing earlier post if it was unsaved, its disk's outbox had any damage, and *this
reader* never got it. It now requires that no reader on any node got it, in a stream or a snapshot, and that the damage
was an overwrite: a truncated or deleted outbox loses the later post as well. The mutation
`skip_unsaved_post_of_damaged_outbox` hides such a post from one reader only.

With both narrowed exemptions (see promise 2 below), two runs on two cores passed: seed 32 on 729f503 (7,245 saved posts, 7
outbox exemptions) and seed 2027 on d75c466 (7,376 and 15). All 17 mutations of the first record were detected.

## Promise 2 when a holder is reachable for only part of the 60 s: partly accepted

The checker counted a violation if a missing message was within reach in any one second of the 60, and otherwise never
looked at that deadline again. The proposal moved the deadline until the message had been within reach for 30 s without a
break or 60 s in all, because promise 4 allows 30 s for a link.

That reason does not hold. Promise 4's 30 s is an upper limit, and promise 2 exempts "only where physics forbids it". But
promise 2 binds a member that "stays connected", and promise 4 calls a member isolated if it is on an island or cut off from
a channel's online followers.

| Case | Verdict |
| --- | --- |
| For some of the 60 s, holders were online and there was no route to any | Accepted: the member did not stay connected, so even a new 60 s would be within the text. |
| No second within reach, checked again later | Accepted: stricter than before. |
| The member had routes throughout, and the holder was offline or paused for a part | Refused. The deadline stays. Only the time to the holder's first link, one handshake and the transfer may be deducted. |

The audit script had the same 30 s allowance for both cases. It now makes the same distinction, and allows a connected
member 2 s from the holder's first link.

## Random-fault seed 33440: the test was wrong

Injected damage destroyed one copy of a history during a partition, and the workload then emptied the other. No holder
returned with its disk, so promise 1 does not apply. Skipping every injection whose other copy is replaced later would also
drop the race between a repair and that loss. Accepted if such injections stay, or if under 10% of all are dropped, and if
the random stream of every seed is unchanged.

## No timeout for an author that knows of its lost messages: accepted with conditions

`RandomFaultTest` required such an author to fork after 300 s. Promise 3 allows a fork only if the author "could not know"
of the messages, and an author cannot tell a lost copy from an absent one, so the test demanded what the text forbids. The
conditions: the unlimited wait rests on the author's own log and never on a peer's unsigned heads; the test restarts only
authors whose lost head is in no log, after asserting that they have not forked; and the wait is visible and documented.

The first diff offered an empty store as the way out, and the test posted the waiting messages again. That was refused: an
empty store destroys the stored posts of every channel, and the repeated posts hid it from the check of surviving posts.

The guard for seed 33440 drops 5 of 2,668 injections over seeds 1 to 2,500, by its author's count.

## `LinkGraph.REBIND_MICROS` from 10 to 17 s: accepted

A link that ends within this time of a rebind counts as dead from the rebind on. A congested lease lasts up to 16 s, so 10 s
let a dead link count as working. The change starts isolation clocks earlier, which is stricter. It also stops the checker
from assuming that the member learned the contact's new address over that link, which it could not have.

## `simultaneousOffersYieldExactlyOneLink` (d61c94b): accepted only beside the old case

The test requires that some of its 100 seeds make two offers cross. The commit delays every offer by 500 ms so that they
do. That is stricter for crossed offers, but drops the undelayed races, in which an offer arrives as the link opens.
Verdict: run every seed with both delays.

## The simulator's minimum round trip on relayed links (8d72e5c): accepted

Seed 459 failed because the model took the direct path's delay as a relayed link's minimum round trip, which kept its
window at the minimum. No packet can make that time, so the model was wrong. The workload and the checks are unchanged. One
optimism remains: when a path's delay grows, the model follows at once, where BBR needs up to 10 s.

## `REBIND_MICROS` back to 10 s for links that end with their process (35d0e72): accepted

For those links this is the original bound, so it is no looser than before.

## `FailureDetectionTest` from 10 to 20 sessions: accepted only beside the old case

The congestion threshold rose from 6 to 12 resumed connections, and the test's input with it. No promise sets that
threshold. Verdict: keep the case of 10 sessions, with its new result, so that the threshold is tested from both sides.
It is now tested at 11 and 12.

## An author without its own saved messages, and four checker changes

A model that wrote none of these changes read them. It ran only the reproduction in the first item.

- **"Stay behind while the log lacks the author's own saved messages": test accepted, product change refused as first
  written.** `RandomFaultTest` required `caughtUp` of an author that knows it lacks saved messages, which is a wrong answer.
  It now allows `false` only with a lost head and `own_feed_losses`, and still requires `true` of every device at the end.
  But `ChannelSession.onProbe` answers only while caught up, so the author ignores a retired holder of its lost messages
  until that holder's periodic check. With such a holder as its only link (`FakeFleet`, seeds 1 to 5), recovery took 246 to
  310 s instead of 2 to 8 s, which breaks promise 2. Answering probes also while `isOwnFeedIncomplete()` gave 2 s. Accepted
  with that fix, a regression test, and the new condition in `docs/messaging.md`.
- **A cut index after damage to a segment (2dd9b93): refused as written.** `docs/storage.md` lets offsets change only in the
  log whose header is damaged in both files. The commit starts a new generation for the whole node, so channels with intact
  segments may also change offsets and lose progress, and nothing counts it. Limit it to the damaged channels, and count it.
- **A failed offline read of a damaged log (1bb14e8): accepted with a condition.** The docs promise an error there. The
  exemption is counted, covers one channel, and ends at the first link. But the record has no HTTP status, so a 500 or a
  timeout passes too. Require 503 `damaged` or an aborted body.
- **`damaged_logs` in the backlog check: refused as written.** Both counts do include damaged messages, so their sum is no
  bound during the repair. But the exemption lasts for the whole generation, which disables `premature_caught_up` for that
  channel at later returns too, and it is not counted. End it when the log is repaired, and count it.
- **The rebind bound (35d0e72): accepted,** as above. Only links that end with their process get 10 s, the original bound.

## `DiskOutboxTest` with sync markers: accepted

The model that ran the audit read this change, which the author of the other readings here had written.
`losesOnlyDamagedPost` required unsynced posts to survive behind a gap, which contradicts promise 3. It now syncs first,
is as strict for confirmed posts, and also flips the marker's bytes. `syncsPostsThatWereUnsyncedAtCrash` reads the size
before the sync, which is equivalent. One condition, met: read the loop's bound once, so that a cut file cannot end it early.

## The audit's exemptions by time of damage, its recorder, and segmentation offload (fb99189): accepted

Read, not run.

- **Exemptions for a damaged log.** They ended with the disk generation, which a cut index increments, so they missed the
  documented error. They now start at the damage, stay limited to one node and channel, and are counted. They are also
  narrower: the code must be `damaged`, a partial body is checked, and the larger of the two counts is still expected.
- **A writer thread in the recorder.** No check changes. Condition: a failure of that thread must fail the run, because a
  truncated record can pass.
- **No segmentation offload in `policed_downlink`.** A real policer sees single datagrams, not loopback's aggregates of
  26 KB. The limit and the workload are unchanged, and the case still fails at times.

## A holder that returns just before a session (seed 128641): accepted

Read by the model that ran the audit. The docs already counted a returning holder from its first link, whenever it returns,
and a link of 30 ms with a delay of 160 ms cannot carry a message. The new rule, for returns in the 30 s before the session,
is narrower than that sentence was. Four test rows cover both of its bounds.

## The audit's pending-handshake mutation, 62 to 66 s (207ab1d): accepted

Read, not run, by a model that did not write it. The mutation alters the samples of the record's last seconds, and the first of
them may be 5 s late, so 62 s could yield a run shorter than the limit of 60 s, which is no violation. 66 s is the shortest
whole duration that always exceeds the limit. The check and its limit are unchanged.

## Release 0.2 (1ca26f4 to 3e2553e, and the next edit of `BroadcastTest`)

Model-reviewed. Read: every modified or deleted test and script, the checker, the random faults, the simulated disk, and
the later edits of tests that are new in this release. Where a row names a result, the old version was run on the new code.
No test was checked by mutating the product.

### Weakened without need, and restored

| Change | What was lost | Now |
| --- | --- | --- |
| `false_caught_up` replaced the warning `premature_caught_up` | The violation starts at 30 s. A claim at 1 s of a 25 s catch-up appeared nowhere, and 0.1.0 had 67 warnings in `faults`. | The report has `premature_caught_up_count`, with the old rule. |
| `BroadcastTest.requestsAtItsOwnPace…` was replaced | Both rows with a backlog behind a stalled bulk lane, which the first reading above had restored. | `StalledBulkLaneTest` passes with the old workload and final assertions. The phone now keeps its parent in both rows. |
| `ReleasedFramesTest` was deleted, and its fixture kept for the fuzzer | All 33 seeds failed to decode, which left valid seeds for 14 frame types. | The change's author replaced the fixture during this reading. |
| `ArchiveTest.sendsNothingOnce…` waited 20 s, not 10 s | The limit. | Passes at 10 s. |
| `PathSelectionTest.pausesWhileItsBroker…` had 306 members, not 63 | The small network. | Both rows pass. |

### Not as strict, and not restored

| Change | Evidence | Verdict |
| --- | --- | --- |
| `fetchesChannelWithFewestSourcesFirst` resets a priority at 1.6 s | Without that step, 33,012 of 36,000 messages are stored at 8 s. | The limit holds only for equal priorities, as 0.1.0 had them. A priority channel costs total time, which no test bounds here. |
| `everyReturnBehindSymmetricNat…` expects any three links, one direct | The old assertion fails: a phone has two contacts and a laptop. | Justified, since punching makes the contacts unnecessary. Whether it still detects stale proposals is not shown. |
| `shedsOnlyTheChildren…` starts at 400 kB/s, not 100 kB/s | At 100 kB/s the root has 3 of 7 children, for a load of 70 kB/s. | The workload was changed to fit the code. It no longer shows that children stay near the capacity. |
| The hub test and `refusesGraftsAboveBudget…` | The exact budget (48, and never exceeded) became ranges at sampled times. The case of a short stall is gone. | The counters are deleted with their mechanism. The public hub keeps its limits of 240, 30 and 1,500 ms. |
| `previewsNewestMessages…` waits 450 ms, not 350 ms | Fails at 350 ms. | Accepted: it expects 72 messages, not 50. |
| `RootElectionTest`: an overloaded root stays, a restarted one need not return, and a silent one needs two witnesses | Changes of behavior; no promise names a root. | Accepted. The limit of 20 s is unchanged. |
| `ReleasedFramesTest` | The fuzzer's fixture is not checked for decoding. | Restore the test with that fixture when wire format 2 is frozen. |
| `AdmissionTest.refusesResumedSession` | The transport now verifies the credential of a resumed session instead. | Sound by reading, but untested. |
| `NatTableTest.rebindClosesOldPort` | `NatTable` no longer rebinds. | `publicPeerFollowsRebind` checks the new address, but not that the old one is closed. |
| `SimulatedLog.damageFeed` skips feeds with floors | No old seed has a floor. | No old case is lost. Damage under retention is not simulated. |

### As strict or stricter

| Change | Reason |
| --- | --- |
| Live traffic is deducted from the capacity; `saturated_follower` excuses a deadline | Wider than in 0.1.0, and exactly the reading of promise 2 that this release was given. Both now also need `caughtUp` false for the last 30 s. |
| The public uplinks' exemption | Narrower for symmetric NATs. New for devices without UDP, whose traffic off their LAN must use those uplinks. |
| A rebind's limit of 25 s, not 17 s | It follows the longest lease, stays under 30 s, and moves the start of an isolation earlier. A link counts as surviving only if it carries later frames. |
| A wake-up is a freeze of over 5 s | Part of a new check. Shorter freezes are unchecked. |
| A faulty member has no findings and is no holder | Only in the new fault set. The basic set draws the same workloads as before. |
| `SimulatedLog` suppresses the copy of a damaged post | The disk store does the same: `givesNoSecondOffsetToADamagedPostThatIsSignedAgain`. |
| `TreeStabilityTest.findRoot`, `contactThatGoesOfflineStopsRelaying`, `candidacyInTheNameOfADeadRoot…` | They establish the premise; the assertions are unchanged. |
| `ArchitectureTest` | It excludes only generated code and one named class. |
| `ReplicaTest`'s handover cases | The mechanism is deleted. `ArchiveTest` requires every former follower to serve, not three. |
| `check_nat.py` | The mixed pair may have either path, and must then become direct. |
| `TestTransport.canPunch` is false by default | It keeps the old network for the old tests. |
| The other QUIC tests | Apart from those of the library's own behavior, they have counterparts in the new suite (matched by name only). |
| Store, node and HTTP tests | Additions, or changes that follow the formats and the stricter HTTP parsing. |

## d823aec to 92a79b2

Model-reviewed, by a model that wrote none of these changes. Read: every removed or altered line of the tests and of the
checker, the ticket auditor and the simulated NAT. Where a row has figures, the old test ran on 92a79b2, or a sweep on both commits.

### Refused

| Change | Evidence | Required |
| --- | --- | --- |
| `ExperimentTest` pools three seeds for the share of repairs from shuffles (dd5f8c0) | The limit of a third was no noise. Seeds 1 to 8 give 37 to 46% on d823aec, and 30 to 45% on 92a79b2, where three are below it. | The limit for each seed again, and the cause. |
| `HolePunchTest` allows a cone NAT 1,792 mappings in five minutes, not 896 (09d1ca6) | The test was not wrong: the limit followed the product, to pass seed 124160. The probes share a port, but the project's NAT counts pairs of socket and destination, 1,024 by default. Only a symmetric NAT is tested with mappings of 300 s. | The old limit, or a test of such a cone NAT. |
| `DeviceStreamChecker` has no final gap check if an expected message arrives in the last 2 s (50f69b5) | It applies to simulations too, excuses any number of other messages, and is not counted. | Removal; the fleet waits for the replay instead. |
| The features audit excuses the order of any private post whose author did not know of the reader's addition (5cce726) | The reason was that neither knew, but only the author's knowledge was checked. | Done: the reader's own status must also have lacked the addition when the overtaking post was made. |
| `SyncStateTest` allows 45 s, not 5 s, after a refusing peer recovers (935ead5) | With each of the five faults, the messages arrive within 5 s. | Done: 5 s for the messages. Only the new row `NOT_FOUND` needs longer for `caughtUp`, and has the promise's 30 s. |
| `CongestionTest.attributesQueue…` gained a TCP download (717d177) | The old case still passes. | Done: both rows. |

### Accepted

| Change | Reason |
| --- | --- |
| `SimulatedTransportTest`'s lower bound, 8,450 to 8,320 ms | The bound only rejects a simulator that is faster than the wire. With 52 bytes of headers in 1,500, that takes 8,287 ms. The upper limit is unchanged. |
| `AeadSessionTest` steps by 32,001, not 5,000,001 | The packet number has 16 bits now. The step is 98% of the decodable distance, where it was 60%, and the sender stops at half of it. It still crosses key updates. |
| `ConnectionTest`: periodic frames became redundant frames | No frame of d823aec was periodic, so the old test covered nothing that a device sent. The limit of 31 ms after a loss stays, and the timeout is new. |
| `PathTest`'s nonce; the other changes of `PathTest`, `CongestionTest` and `TreeStabilityTest` | Another arbitrary value; added rows, tests and a second seed. |
| `RootElectionTest` pools six seeds for the number of merges | The old limit was noise: d823aec misses it on 2 of 20 seeds, and 92a79b2 on 3, with a maximum of 5 on both. The mean may be 4, and the election is checked on each seed. |
| `SyncStateTest` expects `current` 29 s after its only peer began to refuse | The promise now says that an announcement that cannot be verified expires. |
| `FailureDetectionTest` retains links; `TicketTest` adds a symmetric target | The old versions fail in their premises (no link is left, no refusal occurs). The assertions are unchanged. |
| `MembershipRecoveryTest` allows 3 to 8 links, not 3, and drops the clock frame | The design links to the raced contacts. It now also requires no timeout, no relay, and no link at the contact. |
| `CatchUpTest`: a crowd gets no refusal | The mechanism is gone. `ServingTest` checks the refusal of a full queue and its retry delay. |
| `HistoryFloorTest` waits 2 s, not 2 ms, before `since` | A message that its source may have received later is not to be excluded. |
| `DiskStoreTest`: a failed sync of a full segment fails the sync, not the append | The failure is still reported, and no head is visible. |
| `TicketAuditor` accepts an offer in a join | Only for the target that the same connection's first reply names, once, and never for the contact. Seven new rows test that. |
| `LinkGraph` joins the parts of a link whose channels changed | Stricter: an isolation starts earlier. |
| Deleted cases of `RetentionTest` and `MessageHeaderTest` | Moved to `FloorNegotiatorTest` and `ConversationOrderTest` (matched by name; `concurrentMessagesStayInTimeOrderAfterAWrongClock` has none of its name). |

## After 92a79b2

Model-reviewed, by reading only. The three open refusals above were met: the checker's skip in a0b37a6, and the cone's limit and the
limit for each seed in cf0a75e4.

| Change | Verdict |
| --- | --- |
| A device stream that replays the initial history at a run's end may finish (a0b37a6) | Accepted. Only the testbed's own replay continues, and the check always runs. |
| The tests of punches for pending tickets are deleted; a punch's retry may take 85 s, not 45 s (cf0a75e4) | Accepted. The mechanism is gone, and a link through the broker exists meanwhile. |
| The simulator's TCP carries 0.45 Mbit/s, not 0.3, at 2% loss and 220 ms (1e720aeb) | Accepted: 1.22 MSS / (RTT √p) is 0.45. |
| A lost broadcast is repeated within 2,531 ms, not 1,531 (75e6541f) | Accepted. The test mirrors a constant, and no promise sets it. |
| `fetchesChannelWithFewestSourcesFirst` has holders that left, and eight seeds (fdfcb1a5) | Accepted. Recruited replicas had made the channel not scarce. Its author saw 4 of 8 seeds fail without the mechanism. |
| The same test without its 0.1% loss (c54742df) | **Refused.** A seed had found a real fault of the transport. |
| `FloorTest`'s flat disk use leaves out the tombstones, which get 24 bytes for each message (0a9e6023) | Accepted: promise 3 needs them. It is a cost to state in the docs. |
| Random histories: pages are not compared for a post that was signed twice, where a device may lack the first copy; a 410 counts only for channels that the reader has had; a mismatch may occur during a follow call (0a9e6023) | Accepted. The same change removes the excuses for repeats and for unchecked cursors. |
| Random histories: any prunable post could arrive late | Refused, and narrowed in 0c33429b and b008ca34. Across channels it stays excused, as the design says. |
| Random histories: a restored draft may arrive below a `since` floor; later posts may wait for a repeat that only its offline author has (b008ca34) | Accepted. The first is another branch, and the second costs only time. |
| An overloaded root is replaced; `ApplicationDigestIT` waits for the graft (250a7db3) | Accepted. No promise names a root, and the graft is still required. |
| `dropsAPeerWithin30Seconds…` is deleted with its mechanism (86a76645) | Accepted. `ConnectionTest` now requires the end of such a connection after 22 to 27 s, where it allowed 100 s. |
| `ExperimentTest`: shuffles give a quarter of each seed's repairs, and twice those of the neighbors' views | Accepted only beside the pooled third. The counts by origin show that walks give the rest, as intended. |
| The 0.1% loss of the scarcity test | Restored in 7abbfdad, after the transport's fix. |
| `ExperimentTest` again: more repairs from shuffles than from views, not twice as many (0eee80c3) | **Weaker than d823aec's,** as its author says: the third holds only for the pool (34.7%). Nobody found what lowered the share. |
| The limit of 640 mappings in 31 s is gone, and an exhausted budget returns after five minutes (5a34961f) | Accepted as a change of design. The limit of 896 in five minutes stays for every seed. |
| `PathTest`'s relay takes the median of 21 s (7abbfdad) | Accepted: real keys made one sample random, and the range is narrower. |
| `keepsTryingSources…` asserts 18 links, not 24,000 messages (ea22c9cd) | Accepted. By its author's runs, the old limit passed without the mechanism on 2 of 3 seeds, and the new test fails without it. |
| Random histories: a prunable post of 0.1.0, or one under a wrong clock, may arrive late in its channel (0ecbf9b5) | Accepted as the lesser miss: promise 2 forbids excluding a message of doubtful age. **Promise 3 has no such exemption.** |
| `TombstoneTest` expects the offset of a repeat's last predecessor (278c67cf) | Accepted: the reader waits for more. |
| `phonesWithoutUdp…` has 2 phones in its long row, not 6, and the contact follows the channel (3169a61c) | Accepted: the old rows still pass on 691df4f2. |
| The audit's `pruned_history` and its refusal case (9cae146f), read by a model that did not write them | The case was accepted. The exemption was refused for testing prunability at the late delivery, and now tests it at the successor's, as that reader required. |
| An idle link is punched after five minutes, and `check_nat.py` waits 600 s (b7bf0377) | Accepted as a change of design. A catch-up still punches at once. |
| The random histories' excuse for a wrong clock or a post of 0.1.0 | Removed again in fc179390, after the audit found a fault that it hid. |

## The changes that were left

| Change | Verdict |
| --- | --- |
| `HolePunchTest`'s waits and `check_nat.py`'s timeout | Accepted: they follow the five-minute wait, and the limit of mappings stays. |
| The test of the retry of sources; the authenticator's order test; `TestStore.getReader` | Accepted |
| `PathTest`'s relay test took a median of offered bytes in place of the estimate | Refused. It now also asserts the estimate's median within the original bounds, and the total. In 60 runs the medians were 247 to 253 kB/s, and the means of offered bytes 249 to 303. |
| The audit's exemption `only_copy_in_damaged_log` | Refused, and removed |
| `ExperimentTest`'s limit for seed 1, a quarter in place of a third | **Refused, and not restored**: the seed gives 29%, and the cause is not found. |

## After c5910364

Model-reviewed, by a model that wrote none of these changes, and by reading unless a row names a run.

### Restored

| Check | State |
| --- | --- |
| `ExperimentTest`'s third for each seed | Restored as an expected failure, beside the quarter and the pooled third. Seeds 1 and 3 give 74 repairs where 84 are needed, and 79 where 86 are. The cause is still not found. |
| `ReleasedFramesTest` | The fuzzer's class already decoded the fixture and compared the bytes. The test is a class again, and also compares each frame's type. The fixture has no floor, statement or revocation frame. |
| The resumed session | `ResumedSessionTest`. The transport's engines resume no session by default, so the test enables tickets. It shows that TLS then checks no credential, and that `verifyPeer` does. |
| Damage in feeds with floors | Still not simulated. |

### Refused

| Change | Evidence | Required |
| --- | --- | --- |
| `findsFloorOfAwaitedDependencyOnlyIfItIsPruned` allows floor 3 before its request | The comparison now brings that floor. With both calls of `requestFloor` deleted the test passes, so it no longer tests the request. | A case in which only the request can bring the floor. |
| `check_record.py`: a node with any injected disk error holds no copy within reach | Also for failing writes, and for errors of `outbox`, `state` or `holders` alone. Promise 1 binds a holder whose log is intact, whatever its other files and its free space. It also moves the deadline of `false_caught_up`. | Only read errors of the log's files. |
| The same: such a node need not receive, and may fail to start | An error of one side file excuses every channel, and the check of channel isolation. A failed start is the bug `unopenable_file_stops_node`. | Receiving: only errors of files that an append needs. No excuse for a start. |
| The same: `saved` may become `stored` if any holder that was ever named is revoked | Right until the post is saved again, but the excuse never ends. | Only the holders of the last `saved` reply. |
| The same: with `--survivor`, an author with any erased post may be held in the device stream | Computing the set for each phase is right. But after the erasure it can have every author, and it excuses the posts before the erased one too. | Only posts that follow an erased post. |
| The same: the excuses for revocations and disk errors | Every exemption must be counted, and these are not. | A count for each. |
| `busyAuthorSignsOneStatementForEachChannel` posts every 500 ms, not 2 s | The workload was changed to fit the code. The old delay was a bug's cause, but the cost at 2 s (60 versions, by its author) is now untested. | The 2 s case beside it, with its new result. |

This reader then narrowed `check_record.py` as required, which has had no second reading. Of the excuses for revocations, only a
`stored` after `saved` is counted.

### Accepted

| Change | Reason |
| --- | --- |
| `authorityReplacesTheAdministrator` expects a former member | An addition by the replaced administrator cannot be told from one that the appointment missed, whose posts are saved. The device is still no member and reads nothing. The cost: a replaced administrator can again make a device's posts deliverable. |
| `administratorCannotExhaustItsSuccessorsVersions`, `postsOfAFaultyNonMemberAreSkipped`, `deviceStreamWaitsForTheKeyAndHeadersUseAnAlias` | Only the setup changed. The last one had expected `saved` for a post that no other member could read, which promise 1 forbids. |
| `PrivatePostTest`: no required time online, and a filter that strips only the statements | The times and assertions are unchanged, and `RosterCheckTest` has the default. |
| The histories excuse an unsaved private post while no other member can get its key | Promise 1 forbids `saved` then. The excuse ends with any online or announced member, and a directed test checks both sides. |
| `hot_backup_compressed_segment`, `CompressionTest` | The wait is for the same event, under either name. The assertions are unchanged. |
| The simulated history is preloaded as saved | A workload defines it so. The real fleet's preload has no such record, so its authors save again in the warm-up and the two runners differ. |
| `SavingTest`, `RetentionTest`, `onePeerCannotRaiseOwnFloor`, the format markers | They follow an interface or a version. |
| `FloorTest`: `DUPLICATE` for the range that ends at the floor; floors with the reason `PRUNED` | The old result for a lower range was a bug. `PrunedPrefixTest` requires that such a range is not delivered. |
| `marksOneGapForAllFeedsUnlessPruningPrecedesFollow`, and three tests whose phone follows earlier | One gap precedes the later messages of all authors, which another test asserts. No gap for a pruning before the follow is the documented rule for a reader from the start. **Promise 3's text has no such exemption.** |
| `check_record.py`: a revocation restarts the 60 s of `slow_save`, and a post may have been saved between two `stored` replies | A record cannot show otherwise. A run has at most two revocations, and `never_saved` is unchanged. Two checks of revocations are new. |
| The same: a pruned predecessor that began before the reader's first message of its feed was confirmed | Concurrent posts have no known order. It must still have expired, and it is counted. |
| The same: `store_failure` and `damaged` during an injected error | An error is no wrong answer. |
| The same: a conflicting payload stays in its stream, and a post may have any id that it was confirmed with | `conflict_accepted` and `key_changed_id` still report both. |
| The same: no timestamp, history order or order across channels for posts of 0.1.0 | They have neither clocks nor dependencies, so no reader can order them. The last is counted. **Promise 3 has no such exemption, and names migrated stores,** so it is a limit to state. |
| `neverReleasesDependencyThatWasSaved` | It had required a false `caughtUp`. The original assertions follow the operator's step. |
| `check_android.py` and `key_arrival_has_no_event` let a member follow first | They relied on a `saved` that promise 1 forbids. The assertions are unchanged. |
| `archive_backlog` tells deflated segments by size | The workload, limit and timeout are the same. The original requires a segment's name to vanish within 30 s, which a slower copy can always miss, so no fix without the race passes it. |

## After c5910364: the last reading

Model-reviewed, by another model that wrote none of these changes. It covers each commit's changes to existing tests, bug scripts and
checkers, those of these changes included. The runs used temporary copies, instrumented or mutated as the rows say.

### Refused

| Change | Evidence | Required |
| --- | --- | --- |
| `RandomFaultTest` runs `forgetBacklog` on a reader that was served a message which no device has | The old oracle was right. Promise 2 keeps a reader `behind` on evidence of a **saved** backlog, and requires `caughtUp` of a complete one. In seeds 102 and 125 no such message was ever on more than two devices (instrumented run), so none was saved. Both seeds pass the old oracle on c5910364: this is a regression from the fix of `full_disk_false_caught_up`. Seed 57 no longer reaches the excuse. | The excuse only for a message that was saved. Seeds 102 and 125 as expected failures, and a known issue. The fix can stay, since a false `caughtUp` is worse. |
| `QuietPeriod.hasKeyRecipient`, which corrects the acceptance above | Its premise is right: promise 1 forbids `saved` while no other member can get the key. But a member counts only if it is online, following and not paused, or was so in a quiet period of all devices since its last addition. One that published its key at another time, and has since left, paused or unfollowed, excuses a post that the node must save. The excuse is not counted. It can apply only to the administrator's posts, and applied to none in the 25 seeds of `RandomHistoryTest` (instrumented run). | Count it, and end it once the author has another member's public key. |
| What remains of the excuses in `check_record.py` | The narrowing only tightens, and meets the earlier refusals except in three checks. `check_saving` excuses an author, and `check_device_holds` a reader, during an error of any file. `check_device_holds` also skips every post of an author with an erased one. Any failing operation on `state` counts as a failed append, a read too. The skipped posts and the restart of `slow_save` are not counted. | Only the files and operations that each step needs, only posts after the erased one, and a count for each. |
| `clients/lines_fail_after_pruning` is deleted | It passed, by its author, so it was not wrong, and nothing replaces it. `checkEarlierLines` still takes any failure for a lost store, and its callers changed afterwards. | Keep it among the scripts that must pass. |

A model answered the first and the last: `RandomFaultTest` has its old oracle, with seeds 102 and 125 as expected failures, and the script is back.
The other two refusals are open.

### Accepted

| Change | Reason |
| --- | --- |
| `PruningScheduleTest` steps only the witnesses' clocks at first | Stricter. With the detection of shared steps disabled, both new cases fail and both old ones pass. The old ones also pass on the unchanged code. |
| `findsFloorOfAwaitedDependencyThatNoComparisonNames` | It answers its refusal: it fails with the service's call of `requestFloor` deleted. |
| `busyAuthorSignsOneStatementForEachChannel` at 500 ms and 2 s | It answers its refusal. Both results are exact. |
| `keepsFloorOfSinceAsReplica` became `fetchesExcludedHistoryAsReplicaOnlyIfAuthorHasNoOtherHolder` | **Weaker, and accepted only as the partial undoing of a fix** that left posts unsaved. Its case without another holder asserts the cause of `since_replica_order`, which is open again and an expected failure. |
| `excludesNothingBySinceOfClockThatWasDaysAhead` sets `since` under a wrong clock | The old setup had a correct clock, so the application had really excluded those posts. The assertion is unchanged. |
| `FakeStreams`, `SimulatedDeviceStream`, `SimulatedLog`, `FakeStore`, `FakeLog`, `FakeLink`, `FaultyDisk`, `TestMember` | They follow an interface, or add faults and settings whose defaults are the old behavior. |
| `check_android.py`, `key_arrival_has_no_event`, `archive_backlog` | The verdicts above stand. The member with the key is offline before the reader starts, so the trigger remains. `archive_backlog` also requires one deflated segment. |
| `bad_segment_sector_stops_node` waits for `stored` | `saved` needed the damaged device, which made the bug a setup error. That device must still deliver every post within the same timeout. |
| `forgotten_detached_head_returns`, `read_error_endless_refetch` | A wait that ended as a setup error is now a broken promise; 200 faults instead of 80. |
| `LogRepairTest`, `StoreFaultStreamTest`, `releasesLostPostOfPausedChannel` | Setups that reach the bug, a shorter deadline, one more case and one more assertion. None is removed. |
| `CommandOutcomeIT`, `LauncherIT`, `StoreExclusionTest`, `PrivateKeyDurabilityTest`, `ReleasedFeaturesTest`, `OwnFeedRecoveryTest`, `CompressionTest` | More cases or assertions beside the old ones, or a change of a test utility. |
| `OpenHistoryBugsTest` runs seeds 77100903 and 5170708 by default | They were expected failures already, among the slow ones. |
| `run.py --expected-failures` always exits with 0 | Only for the scripts in `open.txt`. An unexpected pass is only printed, so a fixed script that stays listed guards nothing. |

The later changes up to 0e7a9eca only add tests, and a setting of `FaultyDisk` whose default is the old behavior. They are accepted.

## From 0a75293c to 70630950

Model-reviewed by reading, by a model that wrote none of these changes. It ran no test, and did not review added test methods.

| Change | Verdict |
| --- | --- |
| `plain_read_ends_at_pruned_gap` accepts `Baltic-Truncated` | Accepted. The original accepted any marker that it knew. The new path also requires the 410, the exact sequences and an unmarked last response. A client that ignores the header still sees a complete 200. |
| `PrunedStreamIT`, `SourceAddressRouterTest`, `.ci/run` | Stricter: only more assertions or scripts. |
| `QuietPeriod.checkSaved` | Stricter. The excuse also requires that the author has no other member's public key, and is counted. That answers its refusal above. |
| `retryAfterStoreLossMakesLaterPostsFollowTheOriginal` | Stricter: the same release, and exactly two dependencies, the original first. |
| `PrunedGapTest` damages every segment | As strict: the same payloads and assertions. |
| `streamWaitsForTheKeyOfAFormerMemberThatIsOffline` first restarts the others while the member is stopped | As strict. A credential grant would otherwise supply the key, so this setup keeps it missing. Every assertion and wait stays. |
| `PrivateKeyDurabilityTest`'s capacity of 24 | As strict: the existing tests keep six devices and their seed. |
| `@ExpectedFailure` is gone from `RandomFaultTest`, `UnfollowedPostStatusTest`, `BeaconReplayTest`, `PunchBudgetRestartTest`, `ReplicaQuotaFairnessTest` and `DialInterferenceTest` | Stricter. `BeaconReplayTest` has no expected failure for the remaining case, in which no member saw the roots expire. |
| `LogFixture`, `FakeLog`, `FakeStore`, `TestNetwork`, `TestTransport`, `VirtualNode`, `Device`, `MdnsDiscoveryTest`, `cluster.py` | As strict: they follow an interface, or add helpers and faults that are off by default. |
| `aReaderThatReadsAheadThroughAnyOfGetsEachMessageOnce` accesses a list before the third read (dbba0afd, read before its merge) | **Slightly weaker.** The old expectation was a loss. But the old order now runs only in `aBatchThatAnyOfMissesRepeatedlyIsKept`, which cannot see a duplicate. Required: assert there that each relayed list is empty. |

These changes precede 0a75293c, and were read again:

| Change | Verdict |
| --- | --- |
| `PostOrderTest` | `neverReleasesDependencyThatWasSaved` is stricter. The limit on statements at 2 s is **weaker**, 60 versions in place of 1, and accepted as the recorded cost of a fix. |
| `FloorNegotiatorTest` | The awaited floor is as strict only beside `findsFloorOfAwaitedDependencyThatNoComparisonNames`. The gap counts are exact, but **require less**: 1 and 0 in place of 2 and 1. A newcomer is not told of a pruning before its follow. |
| `FloorTest` | As strict for the range that ends at the floor. The lower range is left to `PrunedPrefixTest`. |
| `KeyDistributionTest` | As strict: helpers moved to a fixture, and one setup copies more statements. |
| `ExperimentTest` | As strict as in c5910364. The third for each seed is still only an expected failure. |

## From 57a7cbb5 to 364e6744

Model-reviewed by a model that wrote none of these changes. A verdict is from reading, unless it gives a run.

| Change | Verdict |
| --- | --- |
| `Application.checkState` records no backlog during a disk fault (7136bf4c) | **Refused.** The reason is a repair, but the condition also covers transient read errors, every channel, and a backlog from before the fault. A read error that erases evidence would pass, which promise 2 does not grant. Required: only a channel that this fault may have damaged. Seeds below 10^12 are unaffected. |
| `QuietPeriod.checkSaved` runs `forget-backlog` (3f5c5e45) | **Refused, then accepted with d09a824f** (read before its merge). Promises 2 and 3 grant the wait. The first form was not counted, ignored online followers that had the post, and gave later devices 30 s more. |
| `QuietPeriod` counts followers with `since` as holders | Stricter. |
| The other excuses for disk faults in `Application`, `StreamReader` and `QuietPeriod.checkFiles` | Accepted. Lower seeds draw the same workloads, and reach none of them. They are not counted, and two are wider than their reasons: `isInjectedDamage` matches any segment of the device, and `checkFiles` skips every earlier post of a damaged channel. |
| `revoked_administrator_adds_member` stops three nodes in place of disconnecting them (6823b720) | Accepted. On real processes, once each, it fails on 57a7cbb5 with the leak and passes on bc8d17d3. The earlier form had a setup error in 3 of 3 runs on builds with the fix: the administrator got no link. The cause is not traced. |
| `revocation_splits_members` | As strict: it requires 200 and the same texts. |
| `RetentionTest` expects a wholly pruned log to be an archive | Accepted. The old expectation caused a bug. The new one is exact, and the log must still be empty. |
| `check_record.py` expects null for `confirmedAgeMillis` | Accepted: docs/http-api.md already said so. `device_error` gets the existing excuse for read errors, which it includes. |
| `taskRunsBehindManyThatWaitForIt` | As strict: 101 tasks must run at once, in any order. |
| `OfflineChannelFixture.copyStatements` completes a roster check | Accepted. Its tests cannot see a missing check; new tests in `PrivateKeyDurabilityTest` can. |
| The setups of `WithheldKeyTest` and `PrivateKeyDurabilityTest` | As strict. Every assertion stays, and the first also asserts its precondition. |
| `LostPostTest` kills the author 50 ms after the save, not 30 s after the post | As strict: the same assertions, and a second case. |
| `LinkGraph`, `storage_cases.py`, `FloorNegotiatorTest`, `FloorReasonTest`, `PrunedPrefixTest`, `CommandOutcomeIT`, `.ci/run`, `open.txt` | Stricter. |
| `aBatchThatAnyOfMissesRepeatedlyIsKept` | Stricter. It answers the requirement above. |
| Five more seeds in `OpenHistoryBugsTest` | Accepted as open bugs. None was a passing test. |
| All other changed tests, fixtures and scripts | As strict: added cases, or helpers and faults that are off by default. |

| Document | Verdict |
| --- | --- |
| library.md: pass `anyOf` the read, and not a stage | **Refused as a fix.** `anyOf(stage, timer)` still skips a batch, and the README's row on stages is gone. It needs a known issue and an expected failure. |
| private-channels.md: a carrier can match an alias to the channel id | **Refused as a fix.** It withdraws a promise, and needs the same. |
| private-channels.md: a replaced administrator grants keys among devices that have missed that | **Refused as a fix.** It qualifies "can add nobody", and needs the same. The limit on a revoked administrator is narrower than before. |
| `id()` may block; throttling is not detected behind a saturated relay; `since` adds no floor from 64 branches, not 128; no preview of a small backlog through a slow relay (0391c3f7, read before its merge) | Weaker, and accepted: the first corrects the text, and the others are costs of fixes. None loses data. |

No new test was found that fails by timing alone. `taskDoesNotWaitUntilEveryEarlierBlockingTaskHasAThread` would need a stall of about 7 s.
Ten changed or new test classes of `baltic-node`, which use real threads, passed 3 of 3 runs on bc8d17d3.

## From 565fdc58 to 7fa72d95

Model-reviewed by a model that wrote none of these changes. A verdict is from reading, unless it gives a run. Seeds and Java tests
are simulated; records are of real processes.

### Weaker, and tightened

| Change | Verdict | Now |
| --- | --- | --- |
| `check_record.py` takes no revocation for a network cut (b18a5a80) | The old check was wrong: that condition drops no packet, and `revoked_holder` covers an author that knows. But the change also ignored an overlapping pause or nearby cut, and was not counted. | Only the revocation's own interval, counted as `holder_during_revocation`: 24 times in four records, whose violations are unchanged. |
| The same: an exclusion that ended within 0.5 s before a batch arrived (b18a5a80) | The old check was wrong: replies on two connections have no order. The excuse is narrow, since the read must have begun before the exclusion ended. | Counted separately, as `exclusion_ended_during_read`: 0 times in those records. |
| The same: a null `messageCount` (04fbc4f7) | The value is new and documented. But null passed on a healthy disk too, where it disabled `message_count` and `holder_lacks_message`. | A violation, unless the disk is damaged or had a fault in the last 30 s. Only the new rule detects a null inserted into a record. A run with 19 disk faults had 50 nulls, all excused and counted. |
| `HistoryBelowFloorTest`: two phones follow before the pruning (1b659fa6) | Both old cases fail on 8f36da0e, and were wrong: a `FloorResponse` also carries the policy, and c5910364 already documents that a reader from the start is not told of earlier removals. But the setups with a new follower were dropped. | Both are back, with one gap less. A new follower still gets a gap when its floor is lowered, as the old case required. |
| `OpenHistoryBugsTest` drops seeds 1000000002033, 1000000002141 and 1000000002190 (660c33cd), then 1000000004577 and 1000000005163 (766cb2f5) | They pass, but then ran nowhere. | `RandomHistoryTest` requires them to pass. |

### Accepted

| Change | Verdict |
| --- | --- |
| 14 seeds move to the slow list of `OpenHistoryBugsTest` (eefe54a4), and two more (660c33cd) | All 16 pass on 8f36da0e, so they showed no bug. Neither list can fail a build. **A pass is no evidence of a fix:** the causes of the last two are open, and have directed expected failures. |
| Seeds 1000000004020, 1000000004577 and 1000000005163 start in the slow list | The last two still failed on 8f36da0e, and pass on 5f415821. `LostPostTest` has their open case as an expected failure. |
| `pruned_branch_blocks_feed` reads across a 410 (259e5afe) | The old script was wrong, since R7 requires that 410. Stricter: the exact stream within the same timeout, and the device stream's end. |
| `RaisedSinceTest` first sets `since` to 0 (259e5afe) | Three old cases fail without it. `FollowedChannels.applyChannel` makes that call with each follow, so the old setup modeled a new follow and no raise. The assertions are unchanged, and `skipsBacklogAboveHeldMessagesOnlyIfSinceWasRaised` tests both. |
| `FakeLog` skips a detached prefix that ends at a floor (013f2dfc) | No assertion changes. Its author says that the store does the same; the two were not compared. |
| `follow_scan_delays_caught_up` has 80 channels, not 50 (7e9a0f82) | Stricter, with the same limit. Its control is lighter: a short history, since the current build's history also triggered the scan. |
| `check_record.py` treats a retiring node as paused, and as no holder | It is paused. No earlier workload has that fault, and `lost` is stricter. |
| `wait_for_count` and two scripts read a null count as 0 | As strict: they require the same count by the same deadline. |
| `PeerInputFuzzTest`, against c5910364 | As strict: the same frames. Its round trip moved to `ReleasedFramesTest`, which also checks each class. |
| `StreamMergerTest`, against c5910364 | Stricter: four more tests. The fake follows an interface, and its faults are off by default. |
| Seed 61200075 moves to `RandomFaultRunTest`; `.ci/run` | Stricter. |
| `open.txt` loses ten scripts and gains five | No check changes. The ten were not rerun for this reading. |
| All other changed tests and scripts | As strict: added cases, extracted helpers, or new arguments with the old behavior. |

The run with disk faults (`run_load.py --seed 1 --nodes 6 --duration 45 --rate 10 --fault-interval 2 --faults open_error,device_error,read_error`,
on 5f415821) also had six reports, under both versions of the checker. Three are `crash`, each a start that exited with an injected I/O error.
Three are `behind_forgotten`: a channel became `behind` during a disk error, with a `missingCount` of 0, and `current` within 1 s of its end.
These look like false reports, but their cause was not traced, and no excuse was added.

# An independent audit of the promises

The testbed's checker was written with the product, and most of its runs are simulated. This audit was written by a
model that wrote none of the product, from the requirements and the docs. It uses only the command line and the HTTP API.

```sh
sudo scripts/audit_promises.py run /tmp/audit-5 --seed 5   # about 5.5 minutes; exits with 1 on a violation
scripts/audit_promises.py check /tmp/audit-5               # checks the record again
scripts/audit_promises.py mutate /tmp/audit-5              # 29 altered records, each of which must fail
sudo scripts/audit_promises.py cases /tmp/cases-1          # directed cases; see the fourth round
```

## A run

Fourteen `node run` processes (3 public, 7 cone, 4 symmetric) follow four channels, one of them a crew of two phones.
Each node has its own loopback address and its own tmpfs, in private namespaces. Each follower of a channel has a client
that posts 0 to 65,536 bytes, or batches of 2 to 200 lines, with idempotency keys and retries, and a reader that resumes by
cursor. The status of each node is sampled every 0.5 s. A run has about 15,000 saved posts and 200,000 deliveries.

1. Faults:
   - For 20 s: an author whose log is cut starts twice, with a link only to a contact with an empty disk.
   - For 105 s: an nftables partition of 38 s, the death of all contacts for 38 s, and three each of kill, kill with an
     offline start, cut indexes, pause, disconnect, empty disk, old disk, corrupted disk, full disk, start on a full disk
     and unfollow. With a seed that is divisible by 3, 3% of all UDP packets are dropped too.
   - For 23 s: a node with an empty disk and a downlink of 200 KiB/s loses its sources during catch-up, and is restarted.
2. 64 s without faults, and a full read of every stream.
3. All disks but that of one listed holder are emptied. With an odd seed the survivor is a replica of the crew. With an
   even seed it has unfollowed the channel 45 s earlier. It returns at once or after 10 s, by when the authors have
   forked their feeds. With a seed that is divisible by 4 it keeps running.
4. 64 s without faults, and a full read of every stream.

The seed fixes the schedule and the payloads. Keys and thread timing differ between runs.

## Promises and checks

| Promise | Check | Violation |
| --- | --- | --- |
| 1. `saved` lists three other members | They are distinct, enrolled, and were online during the request | `invalid_holders` |
| 1. A holder has the message | After a kill it starts offline, and its stream has every message that lists it | `holder_without_copy` |
| 1. One holder's disk is enough, also a non-follower's | Each follower delivers a saved message once a copy has been within reach for 60 s | `lost`, `late` |
| 2. Catch-up in 60 s | A session of 60 s has all earlier saved messages, unless no copy was within reach for 30 s of it | `lost`, `late`, `not_caught_up` |
| 2. Progress is kept | A disk's `messageCount` never falls | `progress_lost` |
| 2. `caughtUp: false` while behind | Not `true` with a `missingCount` over 128, over 128 messages before the end of a backlog that the process has reported, or while it lacks own saved messages | `caught_up_with_backlog`, `premature_caught_up`, `caught_up_without_own_messages` |
| 3. A damaged author does not fork | While `state` is intact, no sequence number saved over 2 s before the crash is reused, and `own_feed_losses` rises | `sequence_reuse`, `unreported_loss` |
| 3. Author order, also of batches | The post that the same disk stored before a message precedes it | `order` |
| 3. No gaps or duplicates | Offsets are consecutive, each sequence number has its predecessor, ids are unique | `gap`, `duplicate` |
| 3. Both branches of a fork | The same checks; a sequence number may go back only after its author has lost a disk | `lost`, `order` |
| 3. Stable offsets | An intact disk never gives 410, and a read from 0 after each resume agrees with the reader | `unstable_offset` |
| 3. 410 after a restore | An accepted `cursor` or `after_id` agrees with a read from 0 | `missing_410`, `unstable_offset` |
| 4. No isolation over 30 s | Each pair with a route is in one component, of the membership and of each shared channel | `isolation` |
| 5. Nothing half done | No link without a working other end for 30 s; no handshake pending for 60 s | `one_sided_link`, `pending_handshake` |
| Every link has a broker | It is a third member, online and on that side in the ticket's lifetime, or `self` with a public end; both ends agree | `impossible_broker`, `broker_conflict` |
| Payload and author are the posted ones | By hash, also in reads from offset 0 and in the raw format | `corrupt` |
| A retry posts nothing new | One id for each key, across restarts and restores | `idempotency`, `duplicate` |
| 202 is durable, and is saved later | The id stays known, and is saved after 60 s without faults | `stored_post_unknown`, `never_saved` |
| Following is persistent; 409, 507 and `Retry-After` | Restarts pass no `--follow`; an error status needs its cause | `unexpected_response` |
| A node survives a full or corrupted disk | It neither exits nor stays unreadable | `unexpected_exit`, `unreadable_stream` |

A run does not see these; the fourth round's directed cases cover parts of the first, second and last:

- **Syncs.** SIGKILL keeps the page cache, so a missing `fsync` passes. [power-loss.md](power-loss.md) covers that.
- **Overload and slow links.** Fourteen nodes on loopback reach no admission limit, so retry hints, starvation and the
  capacity exemptions are untested here. This kernel has no `netem`, so links have no delay or jitter.
- **Long timeouts.** No run reaches the 5 minutes after which an author forks or a node forgets a lost backlog.
- **Tickets and grafts.** A client sees a link's broker, but not whether a ticket was used twice.

## Runs

All are real processes on a shared 32-core machine with load averages of up to 143. The script's own scheduling delay
stayed at 0.1 s or less, and no failure came from starvation. Runs before 11fc342 used earlier versions of step 3.

| Commit | Seeds | Result |
| --- | --- | --- |
| 3e494f3 | 1, 4 | Invalid: SIGHUP from the script's shell ended a node (see below). Seed 1 showed finding 2. |
| 3e494f3 | 2 | Finding 2; nothing else |
| 3e494f3 | 3 | **Finding 1**: 205 `lost`. Two nodes also got SIGHUP, 140 s earlier. |
| 29653db | 5, 1001, 1003 | **Finding 1**: 507, 648 and 440 `lost` |
| 29653db | 6, 7, 8, 1002, 1004 | Passed, with short reads of damaged disks allowed |
| 68e4ccc | 12, 16, 20 | Passed, with short reads of damaged disks allowed |
| 11fc342 | 3, 5, 1001, 1003, 10 | Passed, with findings 1 and 2 fixed |
| 11fc342 | 24, 28, 32 | **Finding 3**: 14,940, 17,736 and 15,840 `lost`. Seed 32 also showed finding 4. |

`mutate` on the record of seed 7 detected all 16 alterations.

## Findings

1. **A follower never fetched the saved branch of a forked feed** (promises 1 and 2). Its neighbors all had the branch,
   and it reported `caughtUp: false` until the run ended. The search for the fork point was tied to the first peer that
   was considered. If that peer was relayed, the downloader avoided it in favor of direct peers, and those were given no
   span. Each rule was sound alone. Fixed in a723084.
2. **A read without `follow` ended early, with 200, at a damaged message.** One returned 0 of 1,025 messages just after
   the node had accepted a cursor at 1,025. The owner of the store changed it to 503 independently.
3. **A holder that has handed a channel over, and stays online, does not serve it** (promise 2; not seen at c17faed). After
   all other disks were emptied, every follower lacked about 2,400 saved messages for the remaining 64 s, and reported
   `caughtUp: true`. Such a holder looks at the channel again only 10 s after it connects, and every 4 to 6 minutes.
   docs/messaging.md states that delay, but the promise exempts only messages without an online, reachable copy. After a
   restart the same kind of holder supplied everything within 14 s (seed 10).
4. **An unsaved post in a damaged outbox block disappears without a visible gap.** Its successors get consecutive
   sequence numbers. docs/storage.md says so, and the post had no other copy, but docs/promises.md calls it a `gap`. The
   audit first reported `order`. It now counts an exemption, only if the script damaged that outbox and the post was never
   saved and never delivered to that reader.

About 90 commands and requests tried the documented guards: token, `Host`, `Origin`, sizes, parameters, channel names,
key conflicts, exit codes, a locked store, CRLF and byte-order marks, control characters in `tail`, single-use invites
and revocation. They behaved as documented, with one exception: a post that waits for `saved` when the node gets SIGTERM
sees the connection close, instead of 503 `closed`, and the node logs a `RejectedExecutionException`.

## Mistakes in the audit

- Nodes first ran in the script's process group. When the calling shell exited, a paused node got SIGHUP and stopped.
  Each node now has its own session.
- The first isolation check accepted a link for a channel if either end listed the channel. A mutation went undetected,
  and the check now needs both ends.
- I first took finding 2 for a fault of the check, since the short stream was a correct prefix, and allowed it. That was
  wrong: a client cannot tell it from a complete stream. The strict check is back.
- The survivor first unfollowed 8 s before the disks were lost. A handover takes longer, so those runs never tested a
  holder that had stopped carrying the channel.

## Second round

Another model, which wrote neither the product nor the audit, ran six seeds at once on c17faed, each once, with
unchanged limits. The load average reached 35. All passed.

| Seed | Saved posts | Deliveries | Longest isolation | Exempt: no copy within reach | Exempt: damaged outbox |
| --- | --- | --- | --- | --- | --- |
| 3 | 8,278 | 103,700 | 7.0 s | 0 | 0 |
| 24 | 7,591 | 89,966 | 3.2 s | 4,977 | 0 |
| 28 | 7,965 | 89,625 | 6.0 s | 8,995 | 0 |
| 32 | 8,077 | 82,696 | 6.0 s | 17,439 | 29 |
| 1001 | 8,001 | 101,169 | 6.5 s | 0 | 0 |
| 2027 | 8,423 | 95,121 | 3.5 s | 11,244 | 15 |

Finding 3 did not recur with seeds 24, 28 and 32. Seed 32 is weak evidence, since no post of `crew` or `ops` listed its
survivor. The 44 outbox exemptions concern three unsaved posts that no reader received, so they also meet the narrower
rule proposed below.

### Second reading of changed tests

By reading only, against the text of the promises.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| Exemption for an unsaved post in a damaged outbox (09a197d) | Yes, if the post's only copy was destroyed: promise 1 covers only saved messages, and no node can deliver it | For saved posts, yes. For unsaved posts, **no** |
| 5-minute wait in `RandomFaultTest` (2d4b605, 7c7e8ab) | Only for an author that knows of own messages which no device has. No promise sets a deadline for saving | **No** |
| 8 s in `shedsChildrenWhenOwnAccessLinkQueues` (46f9edf) | Yes: it required shedding after congestion that one stall can imitate. No promise sets this time | Yes |
| Checker rules (58e3ef0) | Yes: they exempted more than promise 2 does, and did not count pauses as exemptions | Yes, stricter |

- **Outbox.** The exemption tests whether *this reader* ever got the post. If another reader got it, a copy survived,
  and the omission is a real gap under promise 3, yet it is exempt. Any damage to the outbox also exempts every unsaved
  post of that disk, whichever block was hit. It should require that no reader received the post. Promise 3 lists no
  such exemption, and docs/promises.md still calls the case a `gap`.
- **`RandomFaultTest`.** Equal logs and `caughtUp` are still required at 20 s, so promise 2 is checked as before. The
  check for pending posts at 20 s is almost vacuous: each of 600 steps damages or wipes a given device with probability
  1%, so 99.8% of the stores are in `damagedStores` (calculated). An author that waits 5 minutes without cause passes.
  The checks of surviving posts, `missingCount` and the tree's edge count also moved from 20 s to 320 s for all devices.
  It should exempt only an author whose lost messages are in no device's log, and check the count of missing messages
  and the edges at both times.
- **`BroadcastTest`.** Shedding starts at the sixth congested sample, and 7 children need two halvings, so 8 s leaves
  one sample of slack where 4 s left two. The test also gained a lower bound: no child is shed at 2 s. Separately,
  a723084 raised the posts of `requestsAtItsOwnPaceWhilePushesOverloadItsLink` to 60,000 bytes; that was not reviewed here.
- **Checker.** Each new exemption condition implies the old one, and the new tests cover a recovered downlink, a small
  backlog and an absent holder. Two limits remain. `saturated_follower` turns `lost` into a warning without requiring
  `caughtUp: false`. And `hubs` now needs the `paused_member` exemption, although it is to need none; docs/promises.md
  says that its report counts them.

After the second round, `RandomFaultTest` was tightened as that reading asked. Only an author whose own earlier head exists
on no device may still have pending posts after 20 s, and the missing count and the tree's edges are checked at 20 s again.
It passes on 200 seeds. The outbox exemption of the audit script is still wider than it needs to be.

The unchanged script was then run on `238c1ba`, which includes the last membership change, by that change's author. Seeds
5, 24 and 4242 passed, one run each.

## Third round

A third model, which wrote neither the product nor the earlier audit, compared the script with the docs after the changes
to heartbeats, index syncs, catch-up windows, batch posts and the recovery of own messages. The script had these gaps:

| Gap | Change |
| --- | --- |
| `caughtUp` was only required to become true. A node that always reported `true` passed. | The checks of progress, and the fault that removes a backlog's sources |
| Any damage allowed an author to fork, so the recovery of own messages could not fail. | `sequence_reuse`, and the fault that cuts an author's log |
| Reads from offset 0 recorded only ids, so a wrong payload from a damaged disk passed if the reader was past it. | Payload hashes |
| An exception ended a client's thread silently, and its checks then had no input. | `client_error` |
| No batch posts, raw reads, packet loss, cut indexes on an otherwise intact disk, or faults that last just under the 5 s lease | Added |

Two of my additions were wrong at first (seed 7002 on af44d21):

- `premature_caught_up` reported 12 samples of a node with a cut segment. Its count equaled that of its peers. After
  damage, `messageCount` and `missingCount` both include the damaged messages, so their sum overstated the backlog. The
  check now takes no backlog from a log that the script has just damaged. Nobody else has reviewed that change.
- The author with the cut log was first separated only from the other followers. Replicas restored its messages within
  2 s, so the check had no input. It now reaches only a contact with an empty disk.

**Finding 5.** That corrected fault showed an author that knew of its lost saved messages, held its posts back, and still
reported `caughtUp: true` after about 7 s, with 23 messages in its log (seed 7005 on c47a892). I saw it in the record, and
then added `caught_up_without_own_messages`. No message was lost.

### Results

Six new seeds ran once each, two at a time on six cores. **All six fail, because of finding 5**, whose fix had not landed.
None had a lost, late, reordered, duplicate or corrupt message, an isolation over 30 s or a half-done link. 3e719cc and
684a11d have the same product code; f6c5535 lacks only e22d7c5, a change to NAT detection.

| Commit | Seed | Saved posts | Deliveries | Longest isolation | Exempt: no copy within reach | Samples of finding 5 | Other reports |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f6c5535 | 8101 | 16,592 | 209,426 | 9.2 s | 10,292 | 23 | 2 `unstable_offset`, 2 `missing_410` |
| f6c5535 | 8104 | 17,058 | 223,774 | 6.5 s | 12,159 | 22 | |
| 3e719cc | 8102 | 16,873 | 175,466 | 8.2 s | 38,182 | 22 | 1 `unreadable_stream` |
| 3e719cc | 8103 | 15,628 | 199,419 | 10.2 s | 5,012 | 22 | |
| 684a11d | 8105 | 17,166 | 196,377 | 9.2 s | 30,737 | 21 | |
| 684a11d | 8108 | 16,967 | 219,901 | 8.5 s | 7,947 | 24 | |

The other reports were documented behavior, so I changed the script. Neither change has had a second reading.

- **Seed 8101.** A segment was deleted, and 84 s later its index was cut. Both copies of some headers were then gone, and
  offsets changed, as docs/storage.md says. The accepted cursor still covered the same set of messages. The fault had taken
  that disk as intact; it now starts a new generation if a segment was damaged before (2dd9b93). With the generation
  corrected in the same record, only finding 5 remains.
- **Seed 8102.** An offline read was aborted at a damaged message. The node had had no link since the damage. That case is
  now a counted exemption (1bb14e8).

In seed 8102 `statuses_behind_without_source` was 0, so that run is no evidence for `caughtUp` after the loss of sources;
the others had 10 to 66 such samples. The unchanged earlier script passed seed 7001 on af44d21. `mutate` detected 23
alterations in the record of seed 7002, and the two later ones in that of seed 8104.

### Reported by an author of the code

The model that ran these also wrote product code. These runs' records are gone, and no auditor saw them. Finding 5 was fixed in f1a7749 and
80285f7.

| Commit | Script | Seeds | Result |
| --- | --- | --- | --- |
| f1a7749 | Unchanged | 8201 | Passed |
| f1a7749 | Unchanged | 8101, 8202 | One `unreadable_stream` each: an offline read of `field` on node 10, `IncompleteRead`. Not diagnosed then. |
| 80285f7 | Without the cut of a damaged log's index | 8101, 8203, 8204 | Passed |

## Fourth round

A fourth model, which wrote no product code, on five cores of a machine with load averages of 30 to 66.

### The `unreadable_stream` of seeds 8101 and 8202

**The script was wrong, not the product.** Both seeds failed again at the first attempt with the build and the script of
f1a7749, on the same node and channel. In my runs the read got an error status instead of an abort; a later run of 8101 got the
abort. Which one comes depends on whether the first message is damaged.

| Seed | A segment of `field` is deleted | Node 10 runs, with 0 links: all contacts are down | Its indexes are cut | The offline read fails |
| --- | --- | --- | --- | --- |
| 8101 | 64.9 s | 70.9 to 77.0 s | 77.0 s | 83.7 s |
| 8202 | 76.4 s | 80.9 to 84.9 s | 84.9 s | 97.8 s |

No peer could have supplied the messages, and docs/storage.md promises an error there. In seed 8202 the log was complete
0.8 s after `connect`. The exemption for that case (1bb14e8) applied only to the disk generation that began with the segment's
damage, and the cut of the index (2dd9b93) began another. Each change was right alone. The same mistake gave seed 8202 32
false `premature_caught_up`.

### Second reading of that author's changes

| Change | Verdict | Now |
| --- | --- | --- |
| The index of a damaged log is not cut (80285f7) | **Rejected.** It removed a fault with a documented result, and so hid the failure above instead of explaining it. It had one merit: the disk's other logs kept their generation, and with it the checks of stable offsets and holders' copies. | The fault is back, in two steps. The intact logs' indexes are cut and read offline in the same generation. Then the damaged logs' are cut and read in a new one, to which `sequence_reuse` now applies too. |
| The backlog exemption ends with the repair (80285f7) | **Accepted**: it is stricter than the exemption for a whole generation. It still expected nothing during a repair. | The larger of `messageCount` and `missingCount` is expected meanwhile. |
| Only an abort is exempt (80285f7), or a 503 (041a877) | **Right in principle, too wide.** Both are documented, but any 503 passed, `closed` included, and the body before an abort was not read. | The code must be `damaged`. The messages before an abort are checked. |

Both exemptions now run from the time of the damage, across generations. The reviewer, another model, accepted that and the two
other changes below by reading. It required that a failed write of the record raises an exception, which it now does.

### Findings

6. **`caughtUp: true` beside a `missingCount` of up to 5,128**, for up to 0.6 s, when a holder with a backlog linked to followers that
   had caught up among themselves. The state followed only the messages whose push was overdue. All seven records before the fix
   have such samples, 5 to 24 each, but the check compared a sample only with earlier ones, and so rarely failed. One sample now
   fails (`caught_up_with_backlog`). Fixed in 4b775d7. The library's event followed in 6d788ad, which I did not test.
7. **Behind a policer, senders do not back off, and promise 2 can be missed.** A phone lacked 23 MB, which is 75% of what its 500 KiB/s carry
   in 60 s. The round trip is near zero here, which probably inflates the wasted traffic.

   | Downlink | Build | Catch-up | Traffic towards the phone |
   | --- | --- | --- | --- |
   | Policer, on loopback's aggregated packets | 041a877 | 71.8 s; 67.0 s | Not measured; 992 MB |
   | Policer, on single datagrams | 041a877; c5ffc49 | 55.5 s; **60.2 s** | 1,034 MB; not measured |
   | A queue of 100 ms | 041a877; c5ffc49 | 49.4 s; 51.0 s | 32% of the packets dropped; not measured |

   The first row is my mistake: nftables dropped aggregates of 26 KB on average as a whole, which no network does. The case
   now disables segmentation offload, with the same limit and workload.
8. **The first fix of finding 7 made an ordinary slow link miss promise 2.** 87f472c cut the policer's traffic to 56 MB (55.9 s, one run on
   aa064a9). But on the link with a queue the same bytes now took up to 65 s, so that link was idle at times. The builds of each group ran side
   by side, six times each.

   | Build | `shaped_downlink` | Over 60 s |
   | --- | --- | --- |
   | c5ffc49 | 48.7 to 52.5 s | 0 |
   | aa064a9 | 51.3 to 60.1 s | 1 |
   | 9fa8b40 | 50.6 to 60.9 s | 1 |
   | 4180237, the parent of 87f472c (second group) | 49.2 to 50.7 s | 0 |
   | 87f472c (second group) | 53.7 to 65.4 s | 2 |

   It was reverted in f2931fe, so **finding 7 is open**.

My rerun of seed 8101 on f1a7749 also had 1,100 `late`, by up to 2.5 s. **That was the script.** Node 3's status had the
messages 29 s before the deadline, while every reader with a backlog advanced at the same rate, about 2,000 messages/s in all. They
shared the recorder's lock on busy cores. The recorder now has a queue and a writer thread. Its scheduling delay had been 0.2 s, so that figure
does not rule out a starved script, as the first round assumed.

### Directed cases

I listed the statements of the requirements, the README and the user docs again, and wrote a case for those that no run
reached; [docs/testing.md](../../docs/testing.md#the-audit) has the list. At their first run (041a877 and c5ffc49), 21 of 22 passed. The other
is finding 7.

- `power_loss` shuts five ext4 file systems down without a flush, under load, six times. A file without a sync must vanish each time.
  3,964 copies of saved messages were then read offline. As a control, the case failed with the nodes under `eatmydata`.
- `join_burst` is the audit's first overload: 196 joins and 5,430 offers were refused. The longest isolation was 6.5 s, and the longest
  one-sided link 5.4 s. Its 400 nodes share one JVM and have no simulated firewall.
- The first round's closed connection at SIGTERM is gone: the waiting post gets 202.

On aa064a9, 21 of 22 passed again, and `shaped_downlink` took 61.4 s: finding 8. Two further cases ran once there, and are too slow to keep:

- An invite's answer opened a link after 560 s, and another got 400 after 620 s.
- An author with an empty disk saw 398 of its own messages announced, and then every copy was erased. Its next post was saved after 304 s, and
  it reported `caughtUp` after 306 s, as the 5 minutes in the docs say.

Still not audited: delay and jitter, a failed sync, replica quotas, application digests, and the
retry delay inside a refusal, which no client sees.

### Runs before the freeze

Each seed ran once.

| Commit | Seed | Saved posts | Deliveries | Longest isolation | Exempt: no copy within reach | Exempt: damaged log | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f1a7749, its script | 8101 | 16,247 | 219,654 | 12.0 s | 0 | 0 | 1 `unreadable_stream` and 1,100 `late` (script); 7 `premature_caught_up` (finding 6) |
| f1a7749, its script | 8202 | 14,450 | 183,235 | 11.8 s | 10,260 | 0 | 1 `unreadable_stream` and 32 `premature_caught_up` (script); 1 more (finding 6) |
| 041a877 | 8101 | 16,345 | 212,360 | 9.5 s | 6,892 | 1 | Passed, before the check for finding 6 |
| 041a877 | 8202 | 14,679 | 184,669 | 9.5 s | 11,889 | 2 | The same |
| 041a877 | 9001 | 16,578 | 213,793 | 9.5 s | 8,088 | 0 | The same |
| 041a877 | 9002 | 16,717 | 176,455 | 4.8 s | 37,601 | 0 | The same |
| c5ffc49 | 9003 | 16,382 | 215,485 | 8.2 s | 2,450 | 0 | **Finding 6**: 17 `caught_up_with_backlog` |
| 7b54a63 | 9004 | 16,982 | 215,693 | 9.0 s | 15,786 | 0 | Passed |
| 7b54a63 | 9005 | 16,405 | 228,253 | 4.2 s | 0 | 0 | Passed |
| 7b54a63 | 9006 | 14,030 | 170,669 | 9.0 s | 9,738 | 0 | Passed |
| 7b54a63 | 9008 | 14,183 | 200,609 | 7.0 s | 2,682 | 0 | Passed |
| 7b54a63 | 9009 | 15,366 | 201,575 | 9.0 s | 11,154 | 0 | Passed |
| 7b54a63 | 9012 | 15,501 | 199,399 | 9.2 s | 4,782 | 0 | Passed |
| aa064a9 | 9013 | 15,691 | 196,579 | 7.8 s | 22,589 | 0 | Passed |
| aa064a9 | 9014 | 15,842 | 203,781 | 7.8 s | 3,216 | 0 | Passed |
| aa064a9 | 9015 | 16,764 | 223,661 | 7.8 s | 2,226 | 0 | Passed |

`mutate` detected all 29 alterations in the record of seed 9004.

### The frozen commit, 4f486ae

Each seed and each case ran once, two seeds at a time and partly beside the cases. The load average reached 59.

| Seed | Saved posts | Deliveries | Longest isolation | Exempt: no copy within reach | Exempt: damaged log | Exempt: damaged outbox | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | 16,289 | 213,979 | 9.5 s | 0 | 0 | 0 | Passed |
| 8202 | 14,538 | 184,954 | 8.8 s | 13,446 | 2 | 0 | Passed |
| 9120 | 14,602 | 150,297 | 11.0 s | 52,113 | 0 | 0 | Passed |
| 9121 | 16,587 | 220,397 | 6.2 s | 0 | 0 | 8 | Passed |

All 22 directed cases passed, with seed 3. `shaped_downlink` took 49.7 s. `policed_downlink` took 56.9 s, with 1,151 MB on loopback for
23 MB, so finding 7 remains, and that case can fail.

`mutate` on the record of seed 8101 **detected 28 of 29 alterations, and exited with 1.** `keep_handshake_pending` altered the last 62 s, but
they began in a gap of 2.7 s between two samples. The handshake was therefore pending for 59.0 s, which is no violation. The alteration now
covers 66 s; the check and its 60 s are unchanged. I repeated only that alteration on the same record, where it is detected. This change has had no
second reading.

## Fifth round: release 0.2

The checker wrote none of the release's code. All runs used real processes on a shared 32-core machine, at load averages of up to 105.

### Changes to the audit

None has had a second reading. No limit or fault schedule changed; each node has one more reader.

| Change | Reason |
| --- | --- |
| Partitions, loss and rate limits apply to TCP too. | Nodes crossed a partition of UDP through the contacts' TCP relays. |
| `corrupt_disk` damages up to three of the old kinds of file, and two of the new. | One draw from all files would hit segments less often than before. |
| New checks of the device stream and of each `caughtUp`, 6 mutations and 11 cases | The new promises. |
| The new check accepts 507 on a full disk. | The device stream does not advance there. |
| It accepts a late 410 if nothing was delivered since the damage. | With a damaged segment, a following read gets 200 before its cursor can be checked. |
| A released post stays exempt for its later successors. | Only the first successor names it. |

`mutate` detected all 35 alterations in the record of seed 201. The four of the device stream were repeated after the last three changes.

### Runs

| Commit | Seed | Saved posts | Deliveries | Longest isolation | Exempt: no copy within reach | Result |
| --- | --- | --- | --- | --- | --- | --- |
| d24ff83 | 201 | 16,086 | 204,173 | 8.8 s | 12,067 | Failed (script: partitions of UDP only) |
| d24ff83 | 202 | 14,832 | 178,031 | 7.5 s | 12,790 | The same |
| 63b6658 | 201 | 15,881 | 207,896 | 9.2 s | 0 | Passed |
| 63b6658 | 202 | 14,677 | 173,784 | 9.5 s | 13,043 | Passed |
| 3e2553e | 203 | 15,433 | 204,919 | 1.8 s | 11,253 | Failed (script: 507, late 410); the record passes the corrected check |
| 3e2553e | 204 | 13,923 | 176,697 | 9.2 s | 3,354 | **Finding A**: 960 `device_message_missing`; a late 410 |
| 3e2553e | 205 | 15,212 | 195,100 | 9.2 s | 0 | **Finding B**: 8 `premature_caught_up` |
| 3e2553e | 206 | 15,901 | 197,405 | 11.8 s | 8,037 | As seed 203 |
| 3e2553e | 207 | 16,694 | 214,122 | 9.8 s | 8,441 | **Finding C**: 1 `unreadable_stream`, 3,371 `device_message_missing`; late 410s |
| 3e2553e | 208 | 16,004 | 184,261 | 9.8 s | 17,579 | Failed (script: a released post); the record passes the corrected check |
| 250bc2d | 205 | 15,371 | 188,002 | 12.2 s | 8,500 | Passed |
| 250bc2d | 207 | 16,577 | 221,502 | 10.5 s | 0 | Passed without the fix of C, so a repeated seed proves no fix |
| c2f4494 | 204 | 15,230 | 181,802 | 9.8 s | 12,438 | **Finding D**: 1 `device_order` |
| c2f4494 | 207 | 16,545 | 211,091 | 8.8 s | 8,400 | Passed |
| c2f4494 | 209 | 14,892 | 179,936 | 9.0 s | 24,171 | Passed |

Two runs on d2b3ee8 were stopped within a minute, when the fix of C landed. The 22 earlier cases passed on d24ff83, and all 33 on c2f4494,
with seed 201. There `policed_downlink` took 50.2 s, with 36 MB on loopback for 23 MB.

### Findings

| | Observation | Cause | State at c2f4494 |
| --- | --- | --- | --- |
| A | After a store loss and a retry, device streams held the author's later posts for 131 s, and longer if it left. | The retry had a new tag, which the next post named, but it was saved as the old message. | Fixed in 3e8046a. `retry_after_store_loss` failed before and passes. |
| B | A node was `behind` by 1,787 messages, lost its sources, and reported `current` 16 s later. | The partition came before the first request for evidence, so none was stored. | 250bc2d requests it first. That narrows the window; no audit case reproduces it. |
| C | After a lost segment, an author's own streams stopped at one offset while it reported `current`. | It signed an unsaved post again with another clock. The copy got no offset, and nobody had the original. | Fixed in c26ac15. `unsaved_posts_in_damaged_log` failed before and passes. |
| D | After a restore, an author's posts were held for 80 s, and one then preceded its predecessor in another channel. | Inferred, not reproduced: `FeedWriter.getFrontier` counts a retried draft twice once its original is fetched. The dependency's lower bound is then too high, and it is released. | The double count is fixed: `PostOrderTest` showed a bound of 47 for message 41. That it caused this finding remains an inference. |

After the erasure of all disks but one, device streams held up to 21,467 deliveries behind saved posts that no longer exist. That is
documented, and needs `baltic release`.

Not checked: retention, private channels, previews, LAN discovery, real NATs, faulty members, wall clock jumps and the upgrade from 0.1.0.

## The audit with the features of 0.2

The runs above never sign a policy, set `since` or change a roster. `run --features` does, on 10 processes whose wall clocks
libfaketime controls. One device each administers a private channel, is added, is removed while an author is offline, uses `since`, pauses and
unfollows, has a clock 10 days ahead, is absent while its next messages are pruned, or is revoked. Two phases of 60 s each have a partition and nine
faults of single nodes. Four days pass between them, and all running clocks then step by 40 days. A run has about 12,000 posts and 240,000
deliveries, and `mutate` detects each of 8 altered records.

The first version passed without pruning anything: in a busy channel, the first pruning only closes the segment that the next one
deletes. It now skips days twice, and fails if no reader gets a 410 `pruned`.

| Commit | Run | Result |
| --- | --- | --- |
| c3fa3d9, before the fixes of retention | Features, seed 1 | The clock step deleted saved messages, and pruned posts stayed on their author's disk. |
| f707928 | Features, seed 3 | Passed. |
| e586515 | Seed 21 | Six statuses had `caughtUp` with 220 to 752 missing messages. Fixed; the seed passed on 00ee3db. |
| c892a6a | All 33 directed cases | Passed. |
| d9f30b7 | Features, seed 4 | Two device streams held back the fast clock's author for good, 499 posts in all. A floor's clock stood for its timestamp, which the corrected clocks had made false. Fixed; the seed passed on 051f0fb. |
| d9f30b7 | Private channels, seed 2; upgrades from both releases | Passed. |
| 3ab53b6 | Seed 24 | Passed. |
| 7648c1b, e4addbb | Features, seeds 5 and 6 | Failed with 6 and 3 `order` violations, which were the checker's: a member was added across a partition, and neither it nor the author knew for some seconds. The checker now counts an exemption if the author's own roster lacked the reader. |
| e4addbb | Seed 25; features, seed 5 | Passed; the latter with 3 such exemptions. |
| e3d0b13 | Seed 26; features, seed 6 | Passed, with 16,262 saved and 12,134 stored posts; the latter with 3 such exemptions. Seed 26 excused 12,889 late deliveries as out of reach (seed 25: 560), which I did not examine. |

The random histories had not reported the fault of the floors in 1,300 seeds on commits that had it, so neither test replaces the other.

## Sixth round: exact exemptions, suspensions and upgrades

Another model, which wrote no product code. Real processes on a shared 32-core machine, at load averages of 30 to 120.

### 12,889 late deliveries against 560

None was late. A run ends by erasing all disks but one, and the counter also counted each pair of a follower and a saved post that this
had destroyed. Its size depends on the channels that the survivor holds. With the counter split, a new run of seed 26 had 38,897 such
pairs, and no other exemption of promise 2.

### Exemptions that were wider than the promises

| Was | Now |
| --- | --- |
| After an outage, the deadline was 60 s of reach in all. | Also 30 consecutive seconds. |
| A holder had only the posts that listed it. | Also their saved predecessors. |
| `caughtUp` had to be true only at two checkpoints. | Within 30 s of being complete and linked. |
| Any old or prunable post could arrive in any order. | Only after the app lowers `since`; or across channels, if it was prunable when its successor arrived. |
| A channel had no order with others until its last change, which for the removed member was the whole run. | Only if it was excluded between the overtaking post and the late one. |
| Any 403 in the private channel, and any 409 of two roles, passed. | Only while the node is no member, or no follower. |
| `since` excused any gap among old posts. | Only at the start of a feed. |

One exemption is new. In seed 25 the survivor was a replica whose segment had been damaged three minutes earlier. Nothing reads a replica's
log, so it had gone on acknowledging posts, and 631 were then lost. Promise 1 requires an intact log, and the audit now counts
`only_copy_in_damaged_log`. A periodic read of held logs would have repaired it while other copies existed. Its second reading refused that exemption, since holding includes the author's earlier messages. It is removed, so such a run is a violation of promise 1.

New in the runs: suspensions, for which a preloaded library stops the monotonic clock; a start on either earlier release, with a rolling
upgrade under load; a lowered `since`; promises 4 and 5 and the revoked device's links with the features on; and a case for 429 and 503 with
`Retry-After`. Still not audited: delay and jitter, faulty members, and the retry delay inside a protocol's refusal.

### Findings

| | Observation | Cause | State |
| --- | --- | --- | --- |
| A | With `since`, a channel's stream delivered post 64 after post 94. The old exemption had hidden it. | A floor from one witness was lowered by the next. | Fixed in 0a9e6023. |
| B | Device streams skipped a saved predecessor, in 5 of the 9 runs before the fix. | The author released by tag a post that had been saved since, or its saved predecessors. | Fixed in 0a9e6023. |
| C | A node exited at its start after 4 KB of damage. | The lookup of a pending post threw in a constructor. | Fixed in 022bb160. |
| D | A device 10 days ahead posted just after a restart, and moved 110 posts of correct authors. | It had not yet heard its neighbors' clocks. | It now waits up to 3 s. With one neighbor the fault remains, by its owner's account. |
| E | Posts waited 21 s for sequence numbers, and after a disk loss every device stream held their author's later posts for good. | The author took its own query for a floor as a peer's offer. | Fixed in 691df4f2. Seed 211 failed 2 of 3 runs before, and seed 301 its one. |
| F | A read without `follow` was aborted at a damaged `.run`, though no message was damaged. | Index damage is reported like a damaged message. | **Open.** Seen in 1 of 4 runs of `derived_file_damage`. |
| G | A returning device got 54 posts of one channel after their successors. Their author was 10 days ahead, and had not pruned. | Ranges below a new floor were appended; not traced further. | **Open.** Seen in 1 of 3 runs of seed 301, on 691df4f2. |

My mistakes: I reported late pruned history across channels as a fault, although the design allows it. The refusal case first posted a fixed
number, which did not fill the outbox on a busy machine. And twice a run failed with `nothing_pruned`, because the absent node got everything
from a peer that had not pruned; such a run is no evidence about gaps, and no fault.

### The last product commit, b7bf0377

The round had 20 plain runs and 25 with the features, on the commit of the moment. These ran once each, side by side, on the last one:

| Run | Stored posts | Deliveries in channels | Longest isolation | Result |
| --- | --- | --- | --- | --- |
| Seed 2010 | 16,132 | 193,766 | 4.2 s | Passed, with 9,387 `every_copy_erased` |
| Seed 2011 | 15,327 | 196,220 | 9.5 s | Passed |
| Features, seed 301, from d823aec | 12,796 | 125,774 | 1.8 s | Passed, with 54 `pruned_history` |
| Features, seed 305, from 1ca26f4 | 12,497 | 129,384 | 1.8 s | Passed, with 92 `pruned_history` |
| The 34 directed cases, seed 301 | | | | Passed |

Nothing fixed F or G, so these passes say nothing about them. `mutate` detected all 36 alterations of a plain record, in two parts, since one
alteration first failed on a status without its channel. It detected the 10 of a features record before `pruned_history` was added.

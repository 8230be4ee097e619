# Random histories on whole nodes

## The problem

Each feature of commit d823aec passed its own tests, and 2,000 seeds of the random faults passed too. On real processes, 25
faults appeared that need two features at once. The random faults could not see them: they run the protocol on a simulated
store, without the node's layer, and never sign a policy, set `since` or change a roster. The model that wrote this test wrote
none of the fixes.

## Options

| Option | Cost of a seed | Result |
| --- | --- | --- |
| Real processes, with a preloaded clock | 5 minutes, 10 JVMs | Kept for the audit. Two days of retention take two restarts of the fleet. |
| Real nodes and threads in one process | At least 6 minutes of waiting (estimate: four quiet periods of 90 s) | Not built. No seed would repeat. |
| Add the features to the simulated store and devices | About 1 s (estimate) | Not built. Half of the faults are in the code that it replaces. |
| Real nodes on one thread in virtual time | About 2 CPU-seconds | Chosen. |

The seam is one package-private class, `NodeEnvironment` (wall clock, randomness, store, transport), and a constructor of
`NodeRuntime`. The test implements Netty's `EventLoop`, so the node's own scheduler runs unchanged. The node blocks in three
places: its start, its close, and one lookup of the device stream. There the caller runs the protocol's queue itself.

Days cost nothing, because they pass only while every process is stopped, frozen or suspended. These three differ in which
clocks advance, which is what retention has to get right.

Each seed enables a random quarter to two thirds of 15 features (swarm testing), and over half of the steps concern the same device
as the step before. I did not measure either choice against uniform draws.

The first version was not deterministic with a private channel: HPKE's ephemeral keys changed the hashes of statements, and so the
rounds of their reconciliation. The test now seeds Bouncy Castle's source, and traces of three seeds were identical in two processes.

## What it finds on d823aec

To repeat this, cherry-pick "Let a test supply a node's clock, randomness, disk and network" onto d823aec, copy the test's
sources, and replace `getResumeCursor()` with `null`. Of seeds 1 to 300, 140 fail. No step or check was written for one fault, but I had
read the list of faults before I chose the features. I attributed these from their traces:

| Known fault | Seed | Violation |
| --- | --- | --- |
| A step of all clocks deletes saved messages (X1) | 203 | `deleted` |
| Retention leaves a silent gap (X3) | 1, 2 | `silent_pruning` |
| A pruned post stays in the outbox (X5) | 1 | `plaintext` |
| One wrong clock reorders the others' posts (X6) | 272 | `page_order` |
| `since` omits messages of 0.1.0, and those of a slow clock (X9) | 11, 60 | `incomplete`, `gap` |
| An excluded message breaks the order across channels (X11) | 92, 127 | `device_order` |
| A retry after a revocation is saved on two holders (X15) | 63 | `false_receipt` |

I attributed no failure to the others. Some need more than a history has (16 paused followers, 140 rotations), some are in the command
line, and some may hide behind the first violation of their kind, which is the only one reported.

## What else it found

| Steps | Result |
| --- | --- |
| An author is frozen with an unsaved post, which the others hold and then prune. Or it is restored with one. | Never saved; later signed again, and delivered twice. |
| A non-member follows a private channel as paused. | Its device stream holds the authors' open posts for ever. |
| A device posts within a second of waking. | The post sorts days back. |
| An author without its store posts in two channels, above a pruned floor. | The wrong order in device streams. |
| A follower gets a feed whose pruned beginning is older than its log. | No 410, in 8 of 500 seeds. |
| A restart follows a pruning. | A 410 for a reader that has missed nothing. |
| `since` is lowered while the first peer lacks the history. | It is never fetched, and the state is `current`. |
| A removed member unfollows, is killed, and follows again. | Its whole device stream stops for ever. |
| An author rotates the key, posts, and loses its store 17 ms later. | A saved post that nobody can read stops every member's stream. |
| One clock steps forward, and its device posts within a second. | All members follow that clock, and correct authors' posts change order. |
| An author retries a post that it has recovered. | Its next post loses a dependency on another channel; or a post in another channel overtakes the earlier ones. |

The first, second and fourth also fail on d823aec. The third, fifth, sixth and tenth were in the fixes of known faults. I did not
try the others on d823aec.

## The faults of the sweeps on e0c83bc

Of 1,800 seeds, six failed; earlier sweeps had left more. Seeds change with any change of timing, so the fixes have directed tests.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 301559 | A step of most clocks while a follower was stopped counted as holding time. | Stopped time does not count if two neighbors have seen steps of one size. |
| 101671 | Merged, sibling and lowered floors left no gap. | Each is a gap. |
| 301689 | A floor had its message's clock in place of its timestamp. | A floor stores both. |
| 300502 | Nothing remembered a pruned post. | [Tombstones](tombstones.md). |
| 2306, 100212, 100737, 101224, 301040 | A forward step cleared the neighbors' clock samples. | A post waits up to 3 s for new ones. |
| 100890, 301004 | The merger went idle on a stale set of channels that await a key. | It takes another step. |
| 2187, 101544, 301486 | Nobody acknowledged an expired position, and a revoked holder of a pruned post was not replaced. | Both are done. |
| 300001 | The limit of 120 s of real time. The seed passes alone in 20 s. | None. |

Without the two excuses below, and with retries after pruning, further sweeps found about twenty more faults, nearly all where a
fork or a retry meets a floor. At least two came from the fixes themselves: a poll for floors in every first fetch, and a frontier that kept
a dropped retry. No check here measures round trips, so only benchmarks showed the first.

One fault needed real processes: an author's own query for a floor counted as a peer's offer, which prevented releases for as long as
the channel was busy. A quiet period of a history has no posts.

These fixes have no directed test: the endless sync of a paused channel (two attempts also passed without the fix), `behind` only
with signed evidence, the dependencies that follow a pruned repeat, and the check for clock steps every second in place of every ten.

## What is open

On ce946383, 4,198 of 4,200 unused seeds pass (700 each from 21070000, 21080000, 21170000, 22070000, 22080000 and 22170000).
The first two rows fail on that commit. Without the excuse for wrong clocks, 2,098 of 2,100 further seeds pass on b7bf0377 (700 each from
31070000, 31080000 and 31170000). Seeds 31070091 and 31070353 break a channel's order; in the first, an author submits a post again.

The other seeds are those of earlier commits, and may pass now only because the timing has changed.

| Seeds | Effect | Cause |
| --- | --- | --- |
| 21070687 | History pages repeat a post. | An author that was restored twice signed it again. Not traced further. |
| 22170685 | A post is not saved. | Not traced. |
| Real processes, features audit, seed 301 | A returning device gets older posts after newer ones, within a channel. | Ranges below a new floor are still appended. Their author's clock was ten days ahead. Probably a provisional floor is lowered after delivery above it, since no holder can show that such a message is old. The model excused every history with a wrong clock for a while; that had no second reading, and is undone. |
| 14070867 | The same order fault. | Prunable history arrives from below a new floor. |
| 12170038 | An author's order across channels. | By reading: both messages follow floors, and a wrong timestamp breaks the tie. |
| 10080400, 20070147 | A post sorts before an older one. | Not traced. A device with one neighbor cannot tell whose clock is wrong. |
| 4170158, 9070347, 13070976, 15080607 | A 410 for a reader that has missed nothing. | In the first two, a merge names a live branch below a floor. |
| 6172011, 7070429, 12072095 | Pruning without a gap. | In the first two, a branch is pruned before its merge. |
| 3174598, 7170978 | `since` omits a branch. | The branch has a slow clock, or is of release 0.1.0. |
| 3070947, 8071067, 12172269 | A private message is skipped. | In the first two, its author is removed or not yet added. |
| 6170402, 15170138 | A device stream holds open posts. | It waits for the key of a private channel. |
| 10170048 | A follower is `current` without saved messages. | Only paused carriers visit the archive that has them. |
| 5170708, 7171615, 7081265, 3072758 | A cycle of retries, an unsaved post, plaintext left on disk, and one more. | Not traced to the end. |
| 12170909 | The test hangs. | A node's device stream waits for a log to load, probably on the test's only thread. |

## Disk faults and appointments

Seeds from 1000000000000 add six features (`DiskFaults`); lower seeds keep their workloads. Lowering and raising `since`, and turning retention off,
were steps already. On 250fb076, 589 of the first 600 passed, with only the first of the excuses below.

| Seeds | Result |
| --- | --- |
| 1000000000499 | [A post opened a channel without its `since`](../bugs/clients/post-opens-channel-without-options.md). |
| 1000000000007 | A post during a read error had no dependency on another channel. |
| 1000000000100, 1000000000363 | The same messages were stored on two branches, and pages repeated them. |
| 1000000001010, 1000000001062, 1000000001145, on 6207c05c | A damaged message that is older than `since` was not repaired. |
| 1000000001343, 1000000001528, on 6207c05c | A wrong order in a forked feed, and pruned content on disk. Not traced. |
| 1000000001493 | The test hangs at a close: on its only thread, one worker task waits for a log that another is to load. |

On 19cfc1c1, 295 of 300 further seeds passed. On 565fdc58, 1,590 of 1,600 passed (400 from 1000000003000, and 1,200 from 1000000004000).
On 54894124, 498 of 500 from 1000000008000 passed, and all 300 from 99520000.
A model traced each seed below on a commit on which it fails. `…` stands for 100000000. No excuse was widened.

| Seeds | Commit | Violation | Cause | State |
| --- | --- | --- | --- | --- |
| …2033 | 565fdc58 | `false_caught_up` | After a lower `since`, the fetch of one branch starts above the floor of another. | The cause of [`lowered_since_misses_fork`](../bugs/retention/lowered-since-misses-fork.md). |
| …2141 | 19cfc1c1 | `deleted` | Damage below a raised `since`. | Fixed. Both seeds pass on that commit with only bc4e1fbd and 50d02a59 applied. |
| …2190 | 19cfc1c1 | `device_order` | A post was signed while an own head was unreadable. | Fixed, likewise. |
| …4494 | 565fdc58 | `page_duplicate` | A preview had the second copy of a post that was signed twice. | [Fixed](../bugs/order/preview-repeats-post.md). |
| …4577, …5163 | 565fdc58 | `device_order` | After the loss of `state`, a post names no message of a channel whose log cannot be opened. | Both pass since [5f415821](../bugs/order/lost-state-device-order.md). |
| …2231 | 565fdc58 | `unsaved` | An author loses its store, recovers two unsaved messages, and counts them as saved. Then every copy is lost or revoked. The author stays `behind`, by reading because a header in another channel names them, and signs no post in that channel. | Open until `forget-backlog`; see below. |
| 99420160, 99420192 | 50112f45 | `unsaved` | The same wait, for a message that was saved and has no holder online. | Promise 2 requires the wait. The model checks that `forget-backlog` ends it, and both pass on 565fdc58. |
| …2017 | 565fdc58 | `order` | One peer's pruned floor is accepted after the other votes time out on a slow link. The author's clock was years ahead, so a later holder refutes the floor after its successors were delivered. | Open: the limit in [journal/bugs/retention/sole-witness-floor-order.md](../bugs/retention/sole-witness-floor-order.md). |
| …4020 | 565fdc58 | `exception` | `readAvailable` on the device stream waits for as long as a log cannot be opened. …4021, …4945 and …8405 (on 54894124) time out in the same call. | Open; it costs time during the fault. |
| …4325, …4496 | 565fdc58 | `forgotten_backlog` | The state is `behind` after a start with a damaged byte, and ends without a new message. | The model's report of a repair; see below. |
| …4443 | 565fdc58 | `held_back` | A post waits for its offline author's private post of 5 ms earlier. The model counts a predecessor only once its storing is confirmed. | The node is right. |
| …4250, …7276 | 565fdc58, and a later build | `plaintext` | A device prunes, the period is extended, and it requests the pruned range again. That copy is on its disk without an offset, within the new period. | Open, although the policy in force still keeps that content. |
| …8149 | 5f415821 | `held_back` | An author loses its store, retries a saved post, posts in another channel, and leaves 5 s later. One follower with `since` holds the later post in its device stream; two others deliver it. | Open. The cause is not established; a dependency on the dropped retry is suspected. |
| …1057, …1078, …1123 | 6207c05c | `plaintext` | Each device had a damaged or long unreadable segment after the post. | They pass on 565fdc58, where the model excuses repaired copies. |

…1009 repeats a post in pages on 6207c05c, and …1090 passes there. Both pass on 565fdc58, and were not traced further.

For …2231, counting a recovered message as unsaved was rejected by reasoning: its receipt is lost with the store, so the author cannot tell it from a saved one,
and after a second loss it would release or replace a saved message. `DependencyEvidenceTest` has the case as an expected failure, and tests the remedy.

For …2017, the poll about the successors had two votes without a floor, so postponing them until the floor is polled again would cover this seed. That was not
tried: a holder can still link after any timeout. `HistoryFetchTest` has that case as an expected failure.

The model excuses three effects of damage. The `.index` of a damaged segment is never deleted, because offsets then change even days after the repair.
A repaired message may outlast its pruning on disk, since its copy starts a new period. A later process may report the damaged bytes again.
A repair ends `behind` without a new message, which the model still reports: the second reader refused an excuse for every disk fault, so it was reverted. Read errors reach only the channels' directories.

## Where the model was wrong

Every rule began as strict as the promise reads. These were relaxed after a trace showed a correct node:

- An offline post takes its position when it is sequenced, so time order is required only after its first delivery, and only
  while at most one device has had a wrong clock.
- History of a channel that was followed later has channel order only.
- A post cannot be saved if every other member online has excluded part of the channel.
- A read without `follow` may return before the node has asked its peers about a pruned dependency.
- A fork, or a lower `since`, can store a pruned message again. It is not delivered again.
- A post that was killed before its confirmation may still be stored, and hold back the next.
- A member that was added again and then revoked may reread what it had.
- A message that was saved in the last 5 s is no backlog.
- A non-member waits for a private post that nobody holds, since it may yet be added.

- A restored or resubmitted post has no time order, and a restored draft may arrive below a `since` floor.
- Later posts may wait for the repeat of a pruned post while its author is offline.
- A prunable post may arrive late within its channel after a fork, a retry, a lower `since` or a longer period.

Two earlier relaxations excused what the promises forbid, and are removed: a repeat after the original was pruned, and `pruned` in place
of `offset_mismatch` on a replaced store.

A hang that I took for the node's was an overflow in the test's own timer.

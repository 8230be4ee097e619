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

## What is open

Four kinds remain. None loses a message. The seeds are those of commits d9f30b7 and 7e9d104, and any change of the protocol may alter them.

| Seeds | Cause | Effect |
| --- | --- | --- |
| 2306, 100212, 100737, 101224 | A forward step counts as a resumption and clears the neighbors' clock samples. A post within the next 0.3 s takes the wrong time, and all members follow it at half speed. | In that channel, a correct author that has not seen the newest posts sorts before them. |
| 100890 | The device stream releases a message above a floor, and its waiting reader is not woken. A new read gets the message. I did not find which event lacks the notification. | The reader waits for the next change of any channel. |
| 101544 | The author is killed 18 ms after a save, and a holder is revoked later. By reading: the watermark has no position or holders yet, so the holder is not replaced. | The post reads `stored` on two holders. |
| 2187 | A restored author has a signed, unsaved post, does not follow the channel, and all others prune the post. | It stays `stored`. |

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

Two relaxations excuse what the promises, read literally, forbid. No node can do better without keeping something of every pruned message:

- A draft from a backup, or a retry, is posted again if retention has removed its original.
- After the loss of a store, an old cursor below the new floor gets `pruned` in place of `offset_mismatch`. The model's reader starts over then.

A hang that I took for the node's was an overflow in the test's own timer.

## The last sweep (e0c83bc)

Seeds 300001 to 301600 and 301801 to 302000: 1,794 pass. The batch in between was stopped early, after one failure. None of these is fixed.

| Seed | Finding | What the trace shows |
| --- | --- | --- |
| 301559 | `deleted`, `false_caught_up` | Seven clocks jump ten days ahead under a retention of one day. d2 restarts, and drops a message that is 18 hours old. |
| 300502 | `duplicate` | An author is restored from a backup with unsequenced drafts, and posts them again although a reader still has the originals. |
| 301004, 301040, 301486 | `held_back`, `page_order`, `unsaved` | Not traced; the same kinds as above. |
| 301689 | `false_pruned` | Not traced. |
| 300001 | A timeout of the harness | Not traced. |
| 101671 (on 7e9d104) | `silent_pruning` | Not traced. |

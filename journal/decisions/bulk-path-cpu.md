# CPU time of the work for each message

Decoding, hashing, signatures, appends, syncs, delivery and the opening of the logs were about 1,900 ms of a one-hour return's 6,400. The aim was half.
**That was missed by far.** The parts shrank in a loop of their own, but a whole return with a small store did not change beyond the noise.

## Method

The host was shared, at a load of 20 to 55. All processes are real, behind emulated links.

- *Fleet*: `measure_cpu.py` with two phones, on four cores. ded54f90 and the same commit with these changes, but without the last three rows of the table below, ran alternately.
- *Loop*: one cold JVM with a node's options opens a store, and then decodes, verifies, appends, syncs and reads 36,000 messages of 1 KiB in 3,600 ranges, on one thread.
  Its *small* store has 2,200 messages in each of three channels and no checkpoint. Its *large* one has 110,000 in each. Figures are medians of three to seven runs.

## Result

| Fleet, ms | ded54f90 | With the changes |
| --- | --- | --- |
| Return, three seeds | 5,763, 5,691, 6,427 | 5,561, 6,112, 6,277 |
| Disk threads; about 45 of the gain is the testbed's | 573, 575, 632 | 482, 517, 509 |
| Collector | 288, 247, 390 | 216, 305, 340 |
| Allocated MB (one run each; the first had six phones, which also serve each other) | 347 | 300 |
| Return with 110,000 stored messages in each channel (one run, under the profiler) | 8,064 | 7,550 |
| Its collector; its RSS in MiB | 604; 170 | 432; **178** |

| Guard | ded54f90 | With the changes |
| --- | --- | --- |
| `bench catch-up`, s (two medians of three) | 2.05, 1.85 | 2.04, 1.67 |
| `bench api`, library reads a second of 100 B; 1 KiB; 60 KB (medians of three) | 231,000; 134,000; 5,070 | 263,000; 149,000; 4,600 |
| Its posts a second | 2,083; 1,433; 178 | 1,772; 1,408; 208 |
| Bytes at the block device for each payload byte, following; posting and reading (one run) | 5.0; 9.8 | 4.7; 10.5 |

Runs of `bench api` with one build differed by up to a factor of two, so they show only that nothing has collapsed.

## Each change

| Change | Gain alone | Cost |
| --- | --- | --- |
| `WireReader` and `WireWriter` work on arrays; headers need no map | Loop: decoding 26 to 18 ms, reading back 72 to 64, serving 139 to 118, 172 to 158 MB. **No gain was visible in a node's protocol thread.** | A record is copied once more on its way to the file, about 6 ms |
| A memtable keeps an array for each author; a stored key is not hashed again | Loop: lookups 73 to 37 ms, 158 to 145 MB | |
| A backlog's last ranges, and pushes during a long backlog, share the sync of every 250 ms | 135 to 10 syncs for 250 ranges (`BacklogSyncTest`, simulated). Before, a phone had 215 rounds in 12 s, of which that rule started 90 and queued up to 48 more | While a channel catches up, its messages are delivered up to 250 ms later |
| Checkpoints wait for the end of a catch-up | Large loop: 571 to 60 ms of syncs and checkpoints before its end. That is the worst case, a merge of four runs in all three channels; the fleet's large stores had 94 ms. **The work is moved, not saved.** | Memtables may be half as large again: 4.5 MiB more |
| Index pages are encoded and decoded without calls | Large loop: checkpoints 625 to 571 ms, which is near the noise | |
| A whole record is served in its stored encoding | Not measured alone | |
| A recovered post's draft is looked up by its id | It was quadratic. Not measured | |
| The testbed checks a payload with a bulk copy | Profile: 96 to 50 ms, **the testbed's** | |
| A start reads the checkpoint's feeds once | Opening three logs of 100,000 messages: 126 to 99 ms (ded54f90: 134). That build also had the release jar's inlined getters | Up to 3 MiB until ten seconds without a catch-up |
| A sync round makes no copies of its lists | Not measured. Starting and finishing rounds were 3% of a fleet of 2,000 | |
| A log's size is measured every ten seconds, and appends are added | Not measured. The listings were 0.8% of that fleet | `storedBytes` shows a checkpoint or a compression up to 10 s late, except for a cache |

## Wrong guesses

- I expected the calls of `ByteBuffer` and the small objects to be the cost. They are in a warm loop. In a node's profile the store's share of the protocol thread did not fall, and
  methods of a few instructions have 5 ms each. I attribute that to cache misses, since packets are handled between any two batches; there were no counters to confirm it.
- I expected overhead around the signatures. 347 of their 372 ms are inside BoringSSL's verification, and creating the key is under 5. There is about one for each feed.
- `planAppend` runs once for each range. It appears twice in a profile, because live messages are verified on the protocol thread.
- I took `measure_cpu.py` for representative. Its phones have no checkpoint, and so it hides checkpoints and all lookups in runs.

## Tried or measured, and not kept

| Option | Result |
| --- | --- |
| **Verifying and appending every 50 ms** instead of for each response of 80 KB | Three pairs of phones at the same time, at 0edf84d7: the protocol thread 2,394 to 2,220 ms, the return 5,043 to 4,899. A request counts as in flight until its ranges are appended, so the delay would shrink the window. See [the plan](../plans/return-cpu.md). |
| One write for a whole frame | 41 MB take 56 ms in writes of 11.5 KB, and 29 in writes of 64 KB (a loop of system calls). A full disk would then fail after the append. Not built. |
| Delivering from memory | Reading back and decoding are 42 ms. The frames would survive collections for 250 ms, and a payload would still need its copy. Not built. |
| A checkpoint when a store is closed or idle | Phones are mostly killed, and a busy channel is never idle. By the figures above, a checkpoint costs more than the replay that it saves. Not built. |
| Writing the `.index` file less often; no `stat` in each round | 0.7% and 1.3% of the fleet of 2,000. Both are checks against damage, and stay. |

## What stands in the way

A profile of a return with the changes, in ms: signatures 320, which are native; hashing 120, a third of it native; the collector 330; syncs 200; the store's writes 120, nearly all in the kernel;
the rest of an append 150; delivery 120; opening the logs 100. The compiler needs about 0.2 ms for each of 750 methods of the store and the messages.
Signatures, hashing and the kernel's writes alone are 560 ms of the 950 that were the aim.

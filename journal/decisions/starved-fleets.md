# What is left of starvation after the clock

This continues [cpu-limited-processes.md](cpu-limited-processes.md). All figures are from real processes on a shared host, whose load of 20 to 80 on 32 cores changed the CPU time
of equal work by up to a factor of two. A change's gain is therefore given as a share of its own profile, or as a count. Each profile is one run.

## Problem

Ten restarts on half a core, and four returns of 37 MB on half a core, still broke promises 2 and 4. I expected further feedback, and work that a return could defer.

## What a starved process runs

Milliseconds for each process on ded54f90, under the profiler. The parts overlap, and exclude their compilation.

| | One of ten restarts | One of four returns | A running node beside those, in 80 s |
| --- | --- | --- | --- |
| All | 3,856 | 6,160 | 2,395 |
| The compiler | 1,300 | 1,570 | 230 |
| Syncs and the store's checkpoints | 236 | 376 | **475** |
| The device stream | **191** | No reader | No reader |
| Ticks | 114 | 420 | 94 |
| Pruning, polls of floors, scrubbing | 36 | 43 | 27 |
| Directories, roots and the search for contacts | 30 | 50 | 22 |
| Serving others | 2 | 2 | 36 |
| Placement of replicas | 8 | 14 | 13 |

The last four rows are 2% of a return together. **I deferred none of them:** each deferral would need a bound and a test, for under 1%.
The counters show no feedback in those runs: no resumption, no expired offer, no released link, 3 to 5 dials and 5 handshakes for each return.

The six running nodes took 34 ms of each second apiece, which is two fifths of the half core. The returns get only the rest.

## Changes

| Change | Before | After |
| --- | --- | --- |
| **The device stream writes a checkpoint at the end of a backlog, and after 256 appends.** A restart had read up to 16,000 messages again. | 191 ms of a restart | 70 ms, in a run without a class archive |
| **A replay takes its messages from the merge's scan,** and records a batch's served offsets with one write for each channel. Held messages had split its second read into short ranges. | The delivery is 42% of a replay. | 15%, so a replay costs a third less |
| **A CPU-limited catch-up throttles the device stream** to one batch in 3 s, for a minute at most. A status call no longer merges ahead of a reader. | | Not measured alone |
| **Received messages share a sync** while most ticks are late. | Syncs and checkpoints are 6% of a restart. | 2%, in that run, which also ended before a checkpoint. No gain for running nodes: see below. |
| **A CPU-limited author waits 60 s, not 15 s,** before it recruits a replica for a large channel. | | Only `LargeChannelRecruitTest` shows it |
| **A device without a network** begins only four dials with handshakes, and starts TLS on TCP once that has connected. It has 128 silent contacts. | 54 datagrams and 65 KB a second; 44 ms | 15 and 6.5 KB; 37 ms |
| Its resolver looks for former addresses only if there are any. | 27 of the remaining 40 ms | Not run again |
| The waits for a seed and for a poll's answers use the running time. | | No gain of speed: it removes a way to a false `caughtUp`. |

The throttle never delays a backlog of new messages. The checker allows the device stream 10 s behind the channels' streams, and an app that reads only the device stream would otherwise see a long return at 170 KB/s.

The costs: up to 3 MB for scanned messages during a replay; a live message waits up to 1 s longer on an overloaded device, and 3 s in its device stream during a catch-up; a starved author whose channel
really lacks holders is saved 45 s later; a lightweight dial takes one more round trip.

## Results

The new build is 20a2c6a4. It also has other changes to the store, the wire format and the transport, so the gain is not this entry's alone.
Both builds ran at the same time with the same seed, each on its own starved core. Their healthy nodes shared two cores, which is fewer than the scripts expect, and builds at idle priority ran beside them.
The host's load was 64 to 96 on 32 cores. Two cores differed by up to 28% in speed, so the builds changed cores with each seed.

| Caught up p50 / max, s; violations; CPU time of a return, s | Seed | New | 0.2.0 |
| --- | --- | --- | --- |
| Ten restarts on 75% of a core | 921 | 29 / 44; 0; 2.3 | 42 / 58; 0; 3.4 |
| | 922 | 21 / 29; 0; 1.7 | 50 / 57; 0; 3.8 |
| | 923 | 27 / 35; 0; 2.0 | 41 / 56; 0; 3.2 |
| Two returns of 37 MB on 50% | 921 | 26 / 30; 0; 4.4 | 35 / 42; 0; 6.1 |
| | 922 | 33 / 35; 0; 5.0 | 42 / 48; 0; 6.7 |
| | 923 | 19 / 27; 0; 4.4 | 33 / 37; 0; 5.8 |
| Four | 921 | 58 / 60; 0; 5.2 | 81 / 89, 1 unfinished; 11; 7.1 |
| | 922 | 64 / 73; **7**; 6.0 | 58 / 84, 2 unfinished; 12; 7.2 |
| | 923 | 61 / 68; **5**; 5.8 | 85 / 90, 1 unfinished; 12; 7.2 |

The targets are 25, 30 and 55 s without a violation, on each seed. The first holds on one seed, the second on two, and the third on none. All of the new build's violations are late returns.
Ten restarts on half a core have no valid run on the new build; ded54f90 took 71 / 99 s there, with 32 violations, under the profiler. A return on a free core was not measured beside these.

### Tried: a sync interval from a few milliseconds of lateness

A running node on the starved core waits for it over half of the time, but its ticks are late by only 5 to 25 ms, so the rule for syncs does not apply to it. I tried an interval of 32 times the median lateness
above 4 ms, up to 750 ms. With four returns, seed 931, the running nodes delivered 5.0 batches a second in place of 6.7, and took 32.0 ms of each second in place of 34.8.
That is under 2% of the core for all six, and within the difference between two cores. It also delayed messages on the healthy cores, so I dropped it.

That run had one `false_caught_up`. A collection of 61 ms stopped the process for 1.0 s, between the claim and the app's read of the last nine messages, which followed the pause by 21 ms.
The checker allows 1 s of real time for that read. I left it as it is.

## Whole fleets on shared cores

`phases` with 40 devices on two cores, for 180 s, with the changes above but the resolver's. Every device is starved, the contacts and sources too, and each posts 30 times as often as at full size.

| Share of each core | Nodes' CPU time, of both cores | Violations | Offers; timed-out handshakes; relays opened |
| --- | --- | --- | --- |
| 50%, seed 911, under the profiler | 43% | 4 late, the first of them a return of 354 MB | 299; 7; 31 |
| 33%, seed 912 | 34% | 87, and no return finishes | 727; 224; 190 |

At 33% the fleet needs more than it has before any return, and collapses. Feedback remains there: when the dialer, the broker and the target are all starved, tickets expire, and the retries go through relays.
Twelve of the 87 were replays that the checker gave up on at the end, because it allowed 2 s between their batches. It now allows the throttle's 3 s more.

## A dead contact's redials cannot be bounded

Promise 4 holds if any one member gets a route to a contact in another component, and nothing tells that member. So each of N members must send a packet within 30 s, and the contact's host gets at least N / 30 a second.
A member of a large component now sends two datagrams in 19 s, and a SYN unless UDP has worked with that contact: three to five times that bound (calculated). I changed nothing.

| Option | Why not |
| --- | --- |
| Only a sample of the members dials. | It misses the one member with a route. |
| Back off after a refused TCP connection. | A firewall that rejects looks the same as a killed process. |
| Members ignore the roots' reports in a large component. | It gains only where members have different lists, as in the testbed, and removes the workaround of a known issue. |
| One datagram for each dial | It halves the load, and one lost packet then breaks the promise. |

Most of the rehearsal's 155,000 dials were probably not these. I attribute them to processes whose network was down, from the rates that the code allows; the report does not separate the two.

## What stands in the way

| Miss | Measurement |
| --- | --- |
| Four returns on half a core take about 60 s. | They need 21 to 24 s of CPU time. The six running nodes take 36 ms of each second apiece, as on 0.2.0, which leaves 28% of the core. |
| Ten restarts on 75% of a core take 21 to 29 s. | Each needs 1.7 to 2.3 s, of which the compiler and the protocol thread have a third each. The JVMs' starts end after 12 s (seed 921). |
| A fleet in which all processes are starved collapses. | At 33% of a core, above. |

Still on the monotonic clock: punches, reachability probes, the choice of an attachment's sources, and the longer timeouts of a query for a floor. `LanEntry` extends its own timeout under load.

## Wrong guesses

- I expected the replay to be the reader's cost at a restart. It was the reopening, which a status call started even before the app subscribed.
- I expected a device without a network to pay for its handshakes. With 128 configured contacts, two thirds were a cubic search in the resolver.
- One run was invalid: the profiler was attached while the launcher dumped its class archive, which then failed, and every start took 70% longer.

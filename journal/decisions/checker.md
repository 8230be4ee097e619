# Checking the promises without a coordinator

## The problem

One checker has to serve the simulator (100,000 devices in one process, on many threads) and 1,000 shards that never
talk to each other and may hand back 50 KB each. Three of the promises depend on facts that no shard has: when another
machine's post was saved, who else holds a message, and whether the other end of a link agrees.

## Options

| Option | Why not, or why |
| --- | --- |
| Log every delivery and check at the end | One return is 36,000 deliveries, and 4,000 devices made 11.6 million live deliveries in 720 s. Not built. |
| A central checker for the simulator and another for shards | Two readings of each promise, and the simulator would not test the code that judges the real runs. Not built. |
| Shards keep only exceptions; the merge judges them | Chosen. The simulator is a fleet whose shards stay in memory. |

Every shard knows every post from the workload, and a post id decodes to (channel, index). So a stream's state is one bit
per message, and order is checked against the workload's own order with no table per author.

What a shard cannot decide, and what it hands over instead:

- Catch-up ends with the last message that was *saved* before the return. The shard keeps the last 32 backlog deliveries
  and the time of the one before; the merge drops the unsaved ones. With more than 32 unsaved, the time is too long,
  never too short. Violations do not use it: they use the exact set that was missing at 60 s.
- A skipped post is a gap only if its author had stored it.
- Links go over as intervals, and the merge intersects the two ends.

Measured on a simulated `phases` run of 4,000 devices, 720 s, cut into 250 shards of up to 20 devices: summaries of
5,026 to 19,997 bytes, median 10,689. The report from the files had the same findings and counts as the one from
memory; times differed by the files' 1 ms rounding (save p50 80.4 against 79.4 ms, one histogram bucket).

## Does it catch real bugs?

Six one-line bugs were put into the protocol, one at a time, and simulated: 60 devices, 40 posts/s, 200 s, with 600
kills drawn at random in the first 100 s. The unchanged code had no violation.

| Bug | Found as |
| --- | --- |
| Saved after two holders | 8,097 `lost` |
| A holder acknowledges before its sync | 1 `lost` |
| The outbox is drained newest first | 4,571 `order`, 2,805 `gap` |
| The outbox is forgotten at a restart | 551 `gap` |
| A handshake's timeout does not free it | 5 `half_done` |
| Leases last 400 s | 158 `half_done` |

The first version had no check that could find the second bug unless all four copies were lost at once. Now a holder that
fetches, after a kill, a post that lists it is a violation. One hit in a run with hundreds of kills shows how narrow the
window is: a clean run of this size is weak evidence for that bug, and the power-loss runs matter more.

## Readings that had to be chosen

These are the first author's. The second reading, below, replaced the 30 s line and the category of pauses.

- A holder that was reachable for 59 of the 60 s must not give an exemption, and one that appeared for the last second
  cannot be blamed. The line is 30 s, which is what promise 4 allows for a link.
- `hubs` must need no exemption, yet it pauses five laptops and puts five on 0.5 Mbit/s under 1.6 Mbit/s of live
  traffic. Both are warnings: a paused member is not online, and promise 2 covers only what was saved before a join.
- `caughtUp` from the node can only start the live-latency samples earlier. A node that never claims it would
  otherwise have no samples.
- Live traffic is not deducted from the downlink, because the promise names 80% of it. At first it was not deducted from
  the public uplinks either. With 60 KB messages, symmetric devices needed about 4.4 MB/s live and 6.5 MB/s for returns
  from 7.5 MB/s of public uplink, and the checker reported 24 late returns and 79 losses that no design could avoid. A
  member's share of those uplinks now leaves out the live payloads, counted once and without overhead.

## Wrong guesses

- A public device was taken to be reachable whenever it was online. Random-fault seed 1736 rebinds one inside a partition,
  and the checker blamed members for not dialing an address that nobody could have told them. `MovedContacts` fixed it.
- An isolation was labelled with its first cause, which for every return is the membership. Five crews that could not
  find each other looked like membership failures. The label is now the last cause.

## Second reading

Three rules were relaxed after failures, so a model that wrote none of the checker compared them, and three other
readings, with the text of the promises.

| Rule | Verdict | Change |
| --- | --- | --- |
| Live payloads count against the public uplinks | Right in principle: the promise names the member's *share*. Too lenient as built: it compared the total demand with 80% of the total supply, so a 1 KB backlog was exempt beside a large one, and live traffic was charged at 125%. | `SharedUplinks` computes the member's own max-min fair share, also for the followers' uplinks. |
| A contact that rebinds is a route only for members that have met it since | Accepted. A contact at an unknown address is not reachable. The 5 s allowed for learning the address is lenient by that much for a direct neighbor. | None. |
| A holder is not blamed for a disk lost between two kills | Accepted. Promise 1 needs a holder that returns with its disk. It misses a holder that loses its disk, acknowledges without a sync and is killed, all within 2 s of the post; the record has no time of the acknowledgement. | None. |
| Exempt unless a holder was reachable for 30 of the 60 s | Rejected. The text exempts only when none was reachable, and does not borrow promise 4's 30 s. | One reachable sample, of one a second, ends the exemption. Capacity is counted for the reachable seconds. |
| A pause is a warning | Rejected. Promise 4 lists it as an exemption, and every exemption is to be counted. The text also asks that `hubs` needs none, yet `hubs` pauses five laptops; no protocol can satisfy both, and the report should show that. | `paused_member` is an exemption. |
| A saturated follower is a warning | Accepted as a category: promise 1 has no deadline, and promise 2 is checked without this rule. But one slow second hid every loss of the session. | It applies only if live traffic was still queued in the last 60 s. |

Effect, simulated, with the same protocol on both sides. Random-fault seeds 1 to 1,500 pass under the stricter checker.
Of six stress workloads, five kept their violations and their capacity and route exemptions. The sixth, 60 KB messages
with overloaded public uplinks, went from 31 `uplink_capacity` and 34 `saturated_follower` to 27 and 31, with 4
`incomplete_after_60_s` and 3 `lost`: symmetric devices that needed less than a fair share and did not get it.

Two scripted tests now expect `incomplete_after_60_s`, because their phone could reach the holders for 4 s. The literal
reading can blame a node for a holder that was up for less time than a handshake takes. No run has shown that yet.

## Speed of the merge

Components are recomputed every 0.25 s. The first version walked each end's link object and looked up its counterpart on
every tick: 18.9 s of CPU for the run above, four fifths of it in that walk. Computing each link's working intervals once,
and keeping the open ones as flat arrays of node pairs, took 5.5 s and gave the same report. Each figure is one run on a
loaded machine.

## Third reading: a holder that is reachable for part of the 60 s

The second reading made one reachable sample enough for a violation. It blamed nodes whose route appeared 2 s before the
deadline (random-fault seeds 2173, 2183, 8439, 24611; ten sessions of a real 900-device `faults` run). It was also too
lenient: a session without any reachable sample was exempt, and its catch-up was never timed again.

| Option | Outcome |
| --- | --- |
| Exempt below some number of reachable seconds | Rejected in the second reading, and it leaves the session unchecked. |
| Count 60 reachable seconds, whenever they come | Follows "stays connected for 60 seconds", but a route that appears at 58 s would get until 118 s. |
| The earlier of 60 reachable seconds and 30 consecutive ones, for every cause | My proposal: promise 4 allows 30 s for the link alone. The reviewing model refused it for a holder that is merely offline. Such a follower has stayed connected, and promise 4's limit is no grace period for promise 2. |
| That rule only if the follower lacked a route, or no holder was reachable for six round trips | Chosen, with the reviewing model's agreement. A connected follower keeps its 60 s, and a returning holder counts from its first link. |

A postponed deadline needs the delivery times after 60 s. The completion time that the record had is one bound for all
messages, so a message with an absent holder would have made an available one look late. A snapshot of the missing set for
each second is too large for a shard's 50 KB. The record now has the oldest message that arrived in each second, which
gives no false violation.

At first only a holder that returned during the session counted from its first link. In seed 128641 the only holder came
online 0.75 s before the session, was killed 30 ms after its first link, and counted as within reach for 2 s. The rule now
covers returns in the 30 s before the session too. Earlier ones still count without a link, which promise 4 required by then.

Two faults of the checker turned up on the way:

- The uplink exemption looked at the fleet at `start + reachable time / 2`. For a late route that is inside the outage,
  where it found no uplink and therefore no limit. It now uses the middle reachable second.
- A link counted as broken by a rebind only if it ended within 10 s, but a congested member's lease lasts 12 to 16 s. The
  dead link then counted as working, and the member as knowing the contact's new address (seeds 59325 and 54244, both
  false `isolated_over_30_s`). The bound is 17 s. That gave a false `half_done` (124502): a relayed link survived the rebind
  and ended 15 s later with a kill. Links that end with their process therefore keep the 10 s.

Simulated `faults --devices 900 --seed 31` has 12 `partly_reachable_holder` and no violation. Its slowest returns began
while all contacts were down, and had their first link after 40 to 55 s.

## A replay that the run's end interrupts

On two cores the demo's devices were still replaying their initial history through the device stream when the run ended, which was
reported as a `gap`. The first remedy skipped the final check of any stream that delivered an expected message in the last 2 s. A second
reading refused it: a stream that held messages without cause and let one out passed, and nothing was counted. Now the runner waits
while a stream delivers history from before the run, and the whole check follows.

The same replays delayed the demo's return on two cores: 27.0 s after a warm-up of 16 s, and 18.1 s after 36 s (one run each).

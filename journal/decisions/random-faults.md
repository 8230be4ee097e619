# Random faults in simulation

## Problem

The five workloads have 200 contacts and hundreds of followers per channel, so they never reach the corners: one
contact, a crew of one, a fault during another's repair. `baltic experiment random-faults` draws small fleets (5 to 54
devices) under all event types and disk faults. A seed takes about 0.2 s of CPU.

The promise checker alone was not enough, since it judges only what is older than 60 s and sees only clients. So every
run ends with 80 quiet seconds, after which `Convergence` demands equal logs, no unsaved post, no leaked connection and
an idle frame rate.

## What it found

| Seeds | Failed | Cause |
| --- | --- | --- |
| 1 to 400, first version | 15 | 14: behind a symmetric NAT with one contact, a member never got a second observer, believed itself cone, and punched for ever (seed 33). 1: a fork after damage to the own feed (207). |
| 1 to 1,000 | 25 | The same, and members with only relayed links never dialed a contact again: an old address after a rebind (672), no way into a channel (788), no holders (597). |
| 1 to 2,000 | 10 | A contact's new address was not gossiped (746). An author re-sequenced a post after damage and delivered it twice (1108, 207). The checker took a rebound contact for reachable (1736). Six were my bound of one signaling connection, after the protocol began to keep a second as a relay. |
| 2,001 to 3,200 | 4 | An author with an empty disk learned of its feed, lost its peers, and then forked; its later posts went to the other branch and overtook the first (2870). Three were the checker's rebound contacts. |
| 1 to 3,200 | 0 | But 2870 passed only because timing had moved: its reduction still forked. |
| 3,201 to 9,200 | 6 | Five: the checker blamed a kill for an empty disk when the process was killed while starting. One: my damage destroyed the only copy of a history (4290). |

A seed is a weak regression test, as 2870 shows: any change of timing can steer it past the fault. So the causes also
have scenarios that sweep the time of the fault (`HandshakeCrashTest`, `MessagingFieldFailureTest`).

The trace of seed 788 showed something that no check flagged: a storm of route changes. When the root of a
channel's tree died, members adopted ever longer stale paths to it. With 200 laptops and uneven delays one death cost
25 s, 126,000 route frames and 7,500 grafts. My first reduction had equal delays and passed; with uneven ones 100
laptops made 2,269 grafts. `TreeStabilityTest` keeps both cases.

## Wrong guesses

- I reported seed 207 as a stale cached flag without reading the getter. Nothing was cached, and the trace that I
  studied came from a newer build in which the seed passed. Since then each diagnosis used a frozen build.
- I took damage to a device's own feed out of the faults, because a fork then looked unavoidable and the checker accepts
  forks only after a restore. The protocol's owner called the replacement test weaker, made authors wait for their own
  lost messages, and the damage went back in.

## The last runs

Seeds 10,001 to 25,000 and 30,001 to 45,000 failed six times. Two were order violations after damage to an author's own
log (17234, 42985), which are fixed; one passed on the next build, undiagnosed (22017). The other three, and three of
seeds 1 to 10,000 that failed once the checker counted any reachable second, are below, with the failures of new seeds.

| Seeds | At fault | Cause |
| --- | --- | --- |
| 51751 | Product | An author forgot at a restart that damage had taken its own messages, and forked. See saving-and-replicas.md. |
| 39075, 53897 | Product | A public member that had gone offline kept relaying, in the real transport too. A symmetric member therefore had working links, and so a route, but no way to open another. `disconnect` now closes the relays. I first suspected the checker. |
| 33440, 50094 | Test | In 33440 the history was on two disks. Injected damage destroyed one copy during a partition, and the workload emptied the other disk 19 s later. Damage now needs another copy on a disk that is not replaced. Over seeds 1 to 2,500 that drops 5 of 2,668 injections and adds 4. |
| 2173, 2183, 8439, 24611, 57487, 59807 | Checker | The holder was reachable only in pieces. In 24611, 20 symmetric members shared one 5 Mbit/s contact that partitions kept cutting off, and the phone finished 3 s late. See checker.md. |
| 459 | Simulator | The handshake's round-trip sample had a floor that left out the relay: 81 ms on a path of 640 ms. The window control took the rest for a queue and stayed at four packets, 9 KB/s. A delay that grew later had the same effect. The minimum now follows the path. |
| 54244, 59325 | Checker | A link that a contact's rebind had broken counted as working during its congested lease. |

The trace of 24611 also shows time that the product loses: 6 s of failed punches before a member with one contact suspects
a symmetric NAT, and it drops the suspicion whenever that contact is silent.

## After those fixes

About 44,000 further seeds ran on four builds, between 100,001 and 210,000.

| Seeds | Cause | State |
| --- | --- | --- |
| 103944 | A symmetric holder with one contact forgot its suspicion at a restart, and punched in vain until its disk was emptied. | Fixed: the suspicion is stored. |
| 105533 | A member that lost its sources in mid catch-up reported `caughtUp`, behind one overloaded contact. | The claim is fixed. |
| 124502, 134841 | The checker blamed a rebind for a link that a kill ended. | Fixed; see checker.md. |
| 127181, 128641, 137406 | The only holder was reachable for 1 to 4 s, and then lost its disk. The follower needed longer to find it, or to learn that it is symmetric. | 127181 and 128641: see the next section. 137406 passes only because timing moved. |
| 124160 | 27 symmetric members rejoined through one 5 Mbit/s contact after a 40 s outage. Two missed the postponed deadline; the one that I traced by 2 s. The capacity model does not count what members that stayed online missed in the outage. | Passes, narrowly: the contact's uplink is full from 93 s until the last member finishes. One seed proves little, so I ran its workload with 16 warm-up times and no disk faults. 5 failed before (finishing at 113 to 121 s), 12 with only the changes to hubs and walks (117 to 123 s), and none with the catch-up changes of `4b775d7` and the relay changes added (110 to 117 s). |

Small fleets cannot show what happens to one device in thousands. In `faults` at 20,000 devices, contacts saw one
symmetric phone at the same port. Any duplicate port meant a cone NAT, and a confirmed one ignores failed punches: 341 of
them, 61 s of isolation and two `half_done`. I first wrote a rule on the share of distinct ports, and dropped it when the
trace showed more than one duplicate. Now only complete agreement or complete difference changes the type.

## Two seeds that were not what they seemed

I had filed both under "the holder left too soon". Reading what happened to the *other* copies showed two different faults.

| Seed | At fault | Cause |
| --- | --- | --- |
| 127181 | Product | A replica had fetched and synced the whole history, was killed 3 s later, and returned with its disk, online for 10 s beside the follower. But the set of carried channels was synced only with the next acknowledgement, so it had forgotten the channel. The set is now synced whenever it changes. |
| 128641 | Checker | The holder had its first link 30 ms before it was killed. The checker counted it from the session's start, because it had returned just before that. |

Of about 15,000 further seeds on two builds, two failed, both in the convergence check and neither against a promise. Each
meets a documented wait of 5 minutes, which the 80 quiet seconds do not cover. I changed neither the waits nor the check.

| Seed | Cause |
| --- | --- |
| 314313 | The only holder sent its digest, was killed, and lost its disk. The follower stays behind for the messages that it was offered. |
| 321660 | A failed sync took four unsaved posts from the author's log. Its only peer announced them and then no longer had them, probably after its own failed sync. The author waits for them before it posts again. It could sign them again from its outbox; that is not built. |

On 4f486ae, seeds 1 to 2,000 and 400,001 to 415,000 pass, and these two still fail.

## Extended seed 503991: damage to the last correct copy

On 3e8046a, d5 lacked messages 2 to 10 of d8 in c2 until 148.8 s. Two devices held that history: its author d8 and the
faulty member d14, which refuses every request until 130 s. At 54 s the injector damaged d8's log, because it counted d14's
copy as the other one. The checker counts d14 as no holder, but still counted d8, whose log now ended at message 1.

| Option | Result |
| --- | --- |
| Change the protocol | No correct member had the messages, so no change can meet the deadline. |
| Let the checker discount a damaged holder | Not built. Damage is recorded for a whole log, so it would also excuse intact messages. |
| Let the injector ignore the faulty member's copy | Too broad: seed 499 lost the damage that it is a regression test for. |
| Ignore that copy only under `EndlessRefusals` | Chosen. The checker is unchanged. Random runs no longer damage a history whose only other holder refuses every request. |

d5 reported `caughtUp` throughout, although its neighbor d8 reported `behind`. That is unchanged.

## Seed 124160 again

It failed by 2 s after the preview was added. The trace showed a member asking five relayed peers for the same 50 messages,
one every 2 s, because each answer waited 10 s in the one contact's queue. That was half the size of its whole backlog. A retry
to another peer helps only if the two do not share the bottleneck, so no relayed peer is asked while a preview is open. The
member now finishes 3 s before its deadline. The margin is still small: it also opens about 20 relayed links in those 30 s.

## Seed 4019 (extended), unsolved

The only contact pauses for 35 s, just as a symmetric phone follows a channel. Its cone peers refuse its offers for 13 s for lack
of mappings. Only urgent offers may use the reserve, and the phone's were of low priority, because pending attempts count in its
degree. Giving high priority to every request of a scope that stays without a link changed the isolation from 36 to 33.75 s, and
was dropped: the first punch still came at 77.9 s and missed, and a second connected but closed after 4 s. One cone-side punch can
use a device's whole budget for 31 s, so a reserve that is checked only at the start reserves nothing. An optional punch should
probably stop at its share.

Seeds 1 to 5,000 had all passed a few commits earlier. Any change reshuffles them, and about one fresh seed in 3,000 fails, so a
clean range shows less than it seems to.

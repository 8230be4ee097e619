# Store 5 on 100 one-core machines

## The question

Do the gains that one host shows hold on separate one-core machines, with real power losses and without CPU priorities? One host cannot tell.
Its emulated machines share caches and have no tunnel, its kills drop no unsynced write, and a channel has 80 running devices instead of 2,000.
The write-ahead log in particular has never met a real power loss in a fleet. 100 machines are the smallest size with earlier figures to compare:
`phases`, 2,000 devices, seed 303, `--mtu 60000` ([the procedure](fleet-scale.md)).

## Rehearsal, at bc3228e1

| Run | Excess p50 / p99, s | Violations |
| --- | --- | --- |
| The same file, simulated; whole run, with its partition | 1.3 / 43.0 | None |
| `shared_core_fleet.py`, seed 11, four cores of a busy host, 21 returns | 8.5 / 20.9 | None |

## The first runs

Real processes, one run each, on the same 100 machines one after the other. Five machines lost power at t = 484 s for 20 s. The machines
differed by a factor of two in a loop of Python, and the hypervisor took up to a fifth of some, so these figures do not compare with the earlier cluster's.

| | bc3228e1 | 4dfb187f |
| --- | --- | --- |
| Steady phase: excess p50 / p90 / p99, s (152 returns) | 7.3 / 19.8 / 47.4 | 8.4 / 19.7 / 35.4 |
| Churn: p50 / p90 | 9.6 / 24.4 | 12.5 / 33.8 |
| Healthy live p50 / p99 in the steady phase, ms | 218 / 1,589 | 188 / 999 |
| Unfinished returns | 9 | 23 |
| `incomplete_after_60_s`; `lost` | 105; 3 | 153; 39 |
| `isolated_over_30_s`; `half_done` | 0; 0 | 5; 3 |
| The nodes' CPU time, s | 28,169 | 28,587 |
| Replicas accepted; archive visits; heads sent | 99; 65,092; 47 million | 74; 46,993; 33 million |
| Catch-up requests | 389,319 | 196,462 |

The three `lost` of bc3228e1 are one phone that the workload killed after 76 s, while it was still fetching. It finished in its next session. No run
had a wrong order, a gap, a duplicate or a false `caughtUp`. The simulation of the same file has no replica and 2 million heads, so three causes exist only on slow machines:

1. **Needless replicas.** In the five traced shards, six of seven were recruited in the warm-up. Each fetches a whole channel, and together they explain the 7 million messages
   that were fetched beyond the simulation's: as much as 180 returns. By reading, a starting author saves its preloaded messages again, has fewer than three carriers after 1.5 s, and has
   no status yet that shows a large channel. A log with 64 feeds now counts as large, which delays recruiting to 15 s (`LargeChannelRecruitTest`). A phone
   that posts as it returns into a congested fleet meets the same condition.
2. **Those replicas became archives, whose visits never ended** ([the loop](../bugs/saving/archive-visit-loop.md)). Alone, its fix takes a simulated `steady` with 400 devices and 15
   unfollowing laptops from 896 visits and 127,197 heads to 313 and 32,886.
3. **The machines of the silent contacts were saturated** from their failure to the end: 97%, 92% and 74% busy, against 30 to 52% for the other contacts' machines. Most of the slowest returns ran there.
   Every member redials a silent contact, and the testbed delivered those packets to the machine that the contact shared with 19 other devices. My first guess was the emulated firewall's timer
   for each blocked TCP connection. A look at such a machine, with 4dfb187f, showed the contact's process at 4%, and instead 900 datagrams a second, 3,900 waiting TCP connections, and 40% of the core in the tunnel and
   the hypervisor. The sender now drops those packets after its NAT and uplink, and a TCP dial waits until its path opens. **That is a change of the testbed, and no gain of the product.**
   The redials themselves remain: 205,000 in this run.

A starved return also became dearer: with a tenth of a core, d141 spent 2.7 ms on each message, twenty times the usual, and fetched 8 messages with each request.

## The question of the second run

Did the fixes of these causes, [the starved return's](../decisions/starved-returns.md) and [the load delay](../decisions/load-delay.md) remove the violations?
The first and third causes do not occur on one host, and the run on 1,000 machines needs the answer first.

## The second run

ec1e01b6, the same file and power loss, on 100 other machines; one run. [The merged report](hundred-machines.json). **No violation.**

| | bc3228e1 | ec1e01b6 | Target |
| --- | --- | --- | --- |
| Steady phase: excess p50 / p90 / p99, s | 7.3 / 19.8 / 47.4 | 3.6 / 6.3 / 17.2 | 2.5 and 7 at p50 and p99 |
| Churn: p50 / p90 / p99 | 9.6 / 24.4 / 208 | 4.2 / 7.4 / 16.4 | |
| After the power loss: p50 / p99 | 11.1 / 167 | 4.5 / 31.1 | |
| Healthy live p50 / p99 in the steady phase, ms | 218 / 1,589 | 172 / 461 | |
| Longest isolation, s; unfinished returns | 19.7; 9 | 14.8; 2 | |
| The nodes' CPU time, s | 28,169 | 20,582 | |
| Replicas; archive visits; heads | 99; 65,092; 47 million | 3; 50; 2.7 million | |
| Fetched messages (simulated: 22.3 million); requests | 29.4 million; 389,319 | 22.5 million; 194,946 | |
| Machines busy in the first minute; in the churn minute | 69%; 68% | 35%; 52% | |

**Not all of that gain is the product's.** The second machines were faster: the Python loop took 0.28 s at the median, against about 0.4 s. The testbed
no longer delivers packets to silent contacts, and its prepared stores no longer start a daily pass. The counts of replicas, visits, heads and requests fell to near the
simulation's. No run separates the causes' shares of the excess.

The median return still needs 1.1 s for its process to start, 1.1 s more to its first message, and 2.0 s beyond its transfer's bound. All three are CPU time on a shared core.
The slowest returns of the whole run, up to 58 s, began during the partition, as they do in simulation. The three runs cost 86 core-hours.

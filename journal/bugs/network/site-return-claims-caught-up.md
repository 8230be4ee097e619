# Phones that returned together at a site claimed `caughtUp` eight hours behind

Found by `morning` on real processes (seed 611, 100 one-core machines), where a site's 4 to 10 phones share one core with up to 14 JVMs:
48 `false_caught_up` with 1,000 devices and 179 with 2,000. With 1,000 devices, there were also 25 to 31 `isolated_over_30_s`.

**Cause.** The phones link on their LAN first, which ends their entry through contacts. They elect their own directories, which know nobody else, so their
channels settle. Each then finds that all its peers have the same heads, and concludes without a seed, a compared peer that is current. The first to
conclude is a seed for the others. With too little CPU time, they stay an island for 45 to 250 s.

## Attempts

| Rule | Result |
| --- | --- |
| 1. A member whose links are all on its LAN does not settle until the contacts have been silent for 6 s, or longer under a load delay. | 29 false claims on the same 100 machines. One member got a distant link, and its settled flag spread before that link's comparison had begun, or after it had timed out. |
| 2. Also, only a seed confirms a member with a load delay, a LAN peer in the channel and a distant contact. | No false claim in the local runs below. But the same race needs no shortage of CPU time: a simulated phone claimed at 5.3 s with 0 of 10 messages. The rule also skipped a site's only follower of a channel, and had no upper bound. |
| **3. Instead of both: only a seed confirms a member during its LAN entry (`LanEntry`).** | No false claim in the local runs or the simulator tests. |

The first two are the commits "Let members on one LAN enter the fleet before they settle" and "Let only a seed vouch for a starved member on a LAN".
[Catch-up](../../../docs/catch-up.md#returns-on-a-lan) describes the third.

**The load delay alone is unreliable.** In starved processes it stayed 0 for the first 5 to 30 s, although ticks were up to 9 s apart. It is a median of five ticks, and
a tick that is over 2 s late counts as a resumption, with no lateness. The entry restarts at a resumption, which covers that time.

**The cost.** At a site, a channel without a current follower is `caughtUp` about 13 s after the first link instead of after a few seconds.

## Real processes on one machine

Six laptops, two of them public, have nine hours of history in three channels. Ten phones of one site return at once, eight hours behind. They are pinned to one core at nice 19,
with `SCHED_BATCH`, and a busy loop at nice 0 joins them from 3.5 s after their start for 95 s. With staggered starts, or with 14 phones and no busy loop, the bug did not appear.

| Build | `false_caught_up` in each run | `isolated_over_30_s` | From a first link on the LAN to a distant one, median (maximum) |
| --- | --- | --- | --- |
| No rule | 14, 1 | 0, 1 | |
| Rules 1 and 2 | 0, 0 | 6, 1 | |
| Rule 3 | 0, 0, 0 | 1, 9, 1 | 33 (37), 22 (26), 16 (18) s |
| Rule 3 and a continued entry | 0, 0, 0 | 5, 3, 2 | 26 (27), 14 (21), 18 (24) s |

With the *continued entry*, a member whose links were all on its LAN kept one dial of a distant contact open, and its joins carried offers. The difference is within the
spread of the runs, so it was dropped. The islands remain a known issue.

On 100 other one-core machines, the same `morning` file with rule 3 (bd7c0bcc, one run) had **no false and no premature claim**, against 48 and 52 without a rule. Its 34 isolations remain.

**A wrong first version.** A contact on loopback must not count as distant, or local deployments would wait too. But a fleet on one machine has all its contacts there, so the rule was
off, and that run had 18 false claims. `Transport.isDistant` now tells the two apart.

**Limit.** A site's members that have CPU time, and get no reply from any contact for 12 s, cannot be told from a site without an uplink. They confirm each other. A connection beyond the LAN now [withdraws those claims](../../decisions/lan-only-claims.md).

**Tests.** `SiteReturnTest`: a late entry and a single distant link, each with and without stalls; a site without an uplink; a LAN without a distant contact.

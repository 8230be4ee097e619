# The last punch of a small NAT: the faults are corrected, and the violations stay

All figures are simulated, one run each: `morning` with 600 devices for 132 s. Every build is `ded54f90` with the corrected checker and the changes named, and nothing else.
I traced seeds 51011 and 51013, and compared on 62001 to 62003. One more second of warm-up moves a p90 by 12 s, so **no difference between two rows is beyond the noise.**

## The checker

`uplink_capacity` counted each phone of a site, returns that their downlink exempts, and the whole backlog of every return within 30 s. It now counts one copy for a site,
and only the bytes that no schedule can move out of a period around the return. Seed 51011 went from 2 violations of the 60 s and 2 exemptions to 4 and 0.
I did not repeat the maximum flow that had found 23 wrong exemptions in 48. The supply is still sampled once, in the middle of the minute.
`beyond_nat_mappings_count` applies the formula of promise 2, and exempts nothing.

## What was built

Each rule has a case in `LastPunchTest` that fails without it.

| Cause | Rule |
| --- | --- |
| Fast cones spend their probes on the wrong phones | No idle punches for a lifetime after a catch-up's proposal. A phone whose downlink is full asks only for the half that is not urgent. One that is behind schedule stays urgent, whatever its source's class. |
| The last punch goes to a slow source | It waits up to 20 s while a sufficient candidate exists. |
| The first punch fills the NAT | A NAT that is known to hold two punches spends half. |
| The source lacks the large channel | The last punch waits up to 3 s for that channel's comparison. |
| The second punch is late | A proposal times out after 1.5 s and three round trips, not 8 s. The lifetime is remembered. |
| An interruption delays the test of the lifetime | A further test starts every 8 to 12 s while the first ones run. |
| A cone with 480 to 864 charged mappings rejects every punch | The proposal names its probes, from 256. The first punch behind an unknown NAT still needs 448. |
| A stall ends a lease | The timeouts use the running time. |

The second and third rule need the NAT's size, so they do nothing for the first punch on a new network.

## Figures

A *bound* phone is symmetric, has UDP and has at least 22.3 Mbit/s. The *earlier session* is the hint that each returning phone had stored at the end of the row above, for the same seed.
A patched build loaded it; the workloads have no such session. It assumes that the phone has had one such return on that network before.

| | 62001 | 62002 | 62003 |
| --- | --- | --- | --- |
| **`incomplete_after_60_s` (beyond the mappings); `lost`; unfinished** | | | |
| Before | 1 (0); 1; 27 | 8 (1); 1; 36 | 8 (2); 5; 29 |
| After | 1 (0); 2; 28 | 9 (0); 1; 36 | 8 (0); 2; 26 |
| After, with an earlier session | 1 (0); 0; 27 | 12 (1); 4; 39 | 5 (1); 5; 29 |
| **Excess p50 / p90, s** | | | |
| Before | 5.2 / 12 | 6.7 / 31 | 6.1 / 29 |
| After | 5.5 / 13 | 5.7 / 32 | 6.6 / 25 |
| With an earlier session | 4.6 / 10 | 5.7 / 26 | 6.3 / 22 |
| **Bound phones: punches; failed; mean seconds without a direct source; the slowest late one, s** | | | |
| Before | 70; 12; 3.0; none | 114; 31; 8.7; 92 | 169; 42; 6.3; 88 |
| After | 66; 19; 3.1; none | 101; 30; 8.2; 83 | 150; 36; 5.2; 67 |
| With an earlier session | 66; 17; 2.7; none | 99; 27; 12.2; 92 | 148; 38; 7.4; 74 |
| **Fast cones' probes for a bound phone's first source; for a slow downlink's first** | | | |
| Before | | 7,552; 6,368 | 7,200; 6,336 |
| After | | 6,560; 9,504 | 11,520; 4,832 |
| With an earlier session | | 6,944; 5,088 | 10,528; 4,032 |

No run has an `uplink_capacity`. `downlink_capacity` is 76, 94 and 81 before, and within 2 of that afterwards. `lost` is here a session that is still incomplete at the end of the run.
`steady` (900 devices, seed 61843, 22 returns) has an excess p50 / maximum of 1.28 / 1.51 s before and 1.29 / 1.46 s after, and the same live p99.

On `9160aac8`, which also has the changes to relays and policers, the same three seeds give 2 (0); 1; 28, then 9 (1); 1; 35, then 11 (2); 4; 28, and an excess of 4.8 / 12, 6.2 / 31, 6.3 / 30 s.
I did not run that build without these rules.

A run takes ten minutes, and the rules together are within the noise, so I did not run them alone or left out.

## What failed

| Variant | Result on 51011 | Why |
| --- | --- | --- |
| 128 sockets and 384 probes for an unknown NAT, to keep room for a second punch | Seconds without a direct source 7.5 to 11.4, p90 23 to 29 s | Two punches split a small NAT, and the cones were drained to 896, so none had a second round for it. The coarse lease of 448 had been a reserve. |
| 384 sockets towards any cone that other catch-ups have asked | 9.4 to 11.8 s, with only the symmetric phones returning | It saves a seventh of the probes by calculation, and leaves no NAT below 448 a second punch. |

**Wrong guess: that a slow source is worse than waiting.** Two sources of 9 Mbit/s gave one phone 15, and a shared one of 57 gave another 20.
A phone that does not know its downlink also must not wait for a fast source, since about half of the phones do not need one.

## What stands in the way

- **The fast cones' probes.** A crew brings up to 18 symmetric phones of one channel within 20 s, for about seven fast cones. A punch takes about 300 probes, so each cone serves
  two or three in 31 s. The bound phones of a run get 140 to 550 rejections, before and after.
- **An unknown downlink.** A fifth to a third of those probes give a first source to a phone that its downlink exempts. It cannot measure that downlink through a saturated relay.
  The gaps between packets of two senders would show it in the simulator, but radios deliver in batches. Not built. A full downlink without a queue is missed in about a third of the slow phones.
- **Probes after the match.** By calculation about 80 of the 300 are sent within the round trip after it. Half the rate would save 40, and cost each punch 0.25 s. Not built.
- **Idle punches before the first proposal** still take a fifth of the fast cones' probes.
- **A policed uplink that claims a fast class** took the first punch of four of the five late phones of 51013. These builds lack its correction.

## Tests that other random draws broke

- `OverlayTest`: [corrected](../bugs/network/merge-links-replaced-former-links.md).
- `SharedRelayTest` with a queue of 21 ms failed on `9160aac8` with these changes, and passes after later changes of timing. **Its cause is not corrected.** No punch succeeds in it. The relay's limit rises from 28 to 56 Mbit/s within 11 s on an uplink of 30, and no overload is detected
  while 11 to 19 ms are queued. The phone without UDP gets an equal share for most of the run: 12,760 messages, against 13,328 of one other. I did not trace it further.
  In seeds 1 to 6 it gets 12,760 to 22,184 with these changes and 14,320 to 20,048 without, and only seed 1 fails.
- `SaturatedUplinkTest` behind a symmetric NAT had 39,928 of 40,000 messages on `dcb014d9`. I did not trace it. On `0fa73bbd` it passes with the upload starting at each of 5 to 10 s.

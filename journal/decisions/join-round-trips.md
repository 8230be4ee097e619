# Three round trips to the first backlog byte

## Problem

A returning phone waited for six: TLS with a contact, the join, the offer and answer, the link's TLS, the comparison, and the request.

## Options

| Option | Result |
| --- | --- |
| Offers in the join, whose targets the contact selects | Chosen. The reply names the targets, so they count as ordinary attempts 40 ms before their answers, and the auditor can bind each offer to one member. |
| The first two TLS flights in the offer and the answer | Chosen, for these offers only. The link opens on an assumed path, and its handshake stays pending until the peer's first frame, so the relay fallback still applies. |
| The answerer as the TLS client | Not built. It needs no assumed path, but saves nothing once the request is in the joiner's first flight. |
| Resumption, or the join in the first packet | Not built. Conscrypt has no early data, a phone's first return has no session, and a replayed join would reach other targets. |
| Dialing before the logs are open | Reordering the start gained nothing; see process-start.md. |

## Figures

Simulated, the first link comes 0.18 s after the first packet instead of 0.33 s. `steady` with 900 devices and 37 returns has an excess of
1.29 / 1.47 s (p50 / max), against 1.43 / 1.97 s on the same build without both changes.

Real processes on four cores, with the host's load at 30 to 70: 11 laptops, three of them public, and six returns of 39 MB in each run. The
variants alternate. Medians, with the worst excess in brackets:

| Variant | Cone: first link | Excess | Symmetric: first link | Excess |
| --- | --- | --- | --- | --- |
| Neither (three runs each) | 0.70 s | 1.40 (1.63) s | 0.60 s | 1.39 (1.83) s |
| Offers in the join | 0.65 s | 1.35 (1.76) s | 0.64 s | 1.48 (1.79) s |
| And TLS in the ticket | 0.56 s | 1.29 (1.43) s | 0.56 s | 1.42 (1.61) s |
| Wake-up, neither (one run; one to three returns of each kind) | 0.41 s | 1.17 s | 0.27 s | 1.17 s |
| Wake-up, both | 0.25 s | 0.97 s | 0.25 s | 1.08 s |

Where all contacts carry its channels, a symmetric phone thus gains nothing in the median.

## Symmetric phones lost at first

| Step | Real excess p50 of symmetric phones, one run |
| --- | --- |
| Without the changes | 1.27 s |
| With both | 1.52 s |
| And links to the contacts (a later build, which has 1.38 s without the changes) | 1.35 s |

They used to link directly to their contacts. The join's relayed links filled their target instead, with 110 ms for each round trip of the
ramp in place of 70. They now open both kinds.

- Dropping the relayed links where three contacts carry the channel was a little better on real processes (1.41 s against 1.47, and 1.53
  without the changes; 12, 6 and 12 returns). In the simulated fleet of 900 its maximum was 1.66 s against 1.47, probably where phones
  share a contact. Not kept.
- Not punching at all changed little in the small fleet (simulated 1.42 against 1.43 s; real 1.56 against 1.47), so the bytes that a move
  from the relay repeats are not the main cost.
- With one contact a phone cannot know its NAT type. Assuming the direct path cost a symmetric phone a round trip, so it assumes the relay,
  which costs a cone phone 20 ms.

## Mistakes

- After a jump of the wall clock, the join's offers replaced links that still worked. An offer whose target is linked is now dropped.
- A joiner's offer says "cone" before it has heard otherwise, so its peer rejected the punch of a ticket without a relay. The punch frame
  carries the type.
- Three membership tests failed, and I looked for a regression. Two of them failed on 14 and 5 of 40 seeds without my change too.

Weak links (16 simulated returns of 2 to 10 Mbit/s, before the new congestion controller): of the nine slowest that finished, five were
faster and four slower, by up to 7 s over UDP and 30 s for the one without UDP. Their first links came 0.15 to 1.2 s earlier over UDP. One
run cannot separate that from the noise of their loss.

# A measured NAT budget, and relief for overloaded relays

All figures are simulated, one run each, and their tails are noisy: a run has 40 or 120 returns. `s21` and `s22` are `scarce-relays` with
1,400 devices for 200 s, and `m21` and `m22` are `morning` with 400 devices for 160 s, with those seeds. Times are `catch_up_overhead_s`.

## Problem

A series of each device's links and rates, every 2 s, showed this in `s21`:

- At rest, 178 of 179 symmetric devices had no direct link except to public members, which ran at 50% of their uplinks. The fleet's other
  uplinks ran at 1%. An idle link was punched after five minutes, because a mapping was assumed to live that long.
- When two of four relays slowed to 0.5 Mbit/s, 144 of those devices took the relays' queues for their own congestion, and stopped looking for links.
- The slow relays themselves mostly reported no congestion. Their short queues dropped 90% of the packets, and only delay was a signal.

## What was built

| Change | Rule |
| --- | --- |
| Lifetime | A new socket learns its port from a relay, idles, and the main socket asks for a response at that port (RFC 5780, RESPONSE-PORT). |
| Limit | The same test without the wait follows each 32 sockets of a punch. A failure refunds them and lowers the limit. |
| Second round | The cone end probes 448 more ports after the symmetric end's stages, which takes a small NAT's only stage from 59% to 83%. |
| Uplink class | A cone member publishes log2 of its uplink. Sources are linked and punched in that order, and only for the largest backlog. |
| Signals | Uplink and downlink have their own levels. Relayed paths count for neither, and common loss counts for the uplink. |
| Admission | A congested relay refuses optional tickets, and a congested contact refuses standby and first attempts to enter. |
| Moving | A link on an overloaded relay is punched at once, and relayed links are released first. |

The test assumes nothing about the NAT: silence counts only while the server answers the main socket from an unchanged port. A first
version compared only the external host, and took the simulator's rebind for an expiry. The results are not stored. The first charges
expire when the first test ends, so a stored lifetime would gain nothing.

## Figures

Mean / p90 in seconds, and violations. Every row has the download side's prototypes, the last ones its first real version.

| Variant | `s21` | `s22` | `m21` | `m22` |
| --- | --- | --- | --- | --- |
| None of this | 22.2 / 81; 43 | 26.3 / 93; 132 | 15.3 / 34; 24 | 19.2 / 27; 31 |
| Lifetime, limit, class, no signal from relays | 8.6 / 28; 3 | 17.5 / 72; 20 | 10.9 / 21; 10 | 17.1 / 38; 15 |
| And idle links prefer fast laptops, and are replaced | 14.3 / 58; 15 | 16.9 / 63; 18 | 12.1 / 27; 16 | 14.9 / 33; 10 |
| Idle links at random, replaced without a bound | 6.6 / 23; 2 | 5.6 / 26; 1 | 12.7 / 23; 9 | 15.2 / 31; 6 |
| With the bound | 8.6 / 31; 5 | 5.4 / 13; 2 | 10.4 / 16; 9 | 13.1 / 31; 11 |

Left out of the last row:

| Without | `s22` | `m22` |
| --- | --- | --- |
| The lifetime | 31.6 / 97; 70 | 15.5 / 27; 25 |
| The rules against signals from relays | 7.1 / 33; 1 | |
| Admission and the loss signal | 6.5 / 22; 2 | |
| Replacing links on overloaded relays, or with peers that lack mappings | 5.6 / 14; 2 | |
| Refusing optional links for lack of mappings | | 13.1 / 25; 11 |
| Weights at public members | | 11.6 / 23; 8 |
| The limit | 5.7 / 21; 1 | 13.0 / 29; 9 |
| The uplink class | | 12.7 / 27; 12 |
| Punching only for the largest backlog | | 13.0 / 27; 6 |

So the lifetime is the one large gain. The others are within the noise of one run, and I removed the replacements, the refusals and the weights. The limit is there for other applications behind the
same NAT, which the simulator does not have.

## What failed

- **Fast laptops for idle links.** All symmetric devices chose the same 45 laptops and exhausted their mappings, while 89 had used none.
- **Replacing without a bound** gave each symmetric laptop 16 relayed links for 40 s, and nearly doubled the relays' load.
- **Ranking public members last for symmetric ones** cost up to 4 s of live delay when most public members froze, in 2 to 6 of 12 seeds.
- **A higher share of a public uplink for members without UDP** (8 to 16 times) did not move them: 70 s with and without.
- **Delaying the punch of a slow source** by up to 6 s, for faster ones to link first, only delayed a phone whose sources were all slow.
- **Publishing the class from every member.** A descriptor of 512 channels is 4 KB, and missed deadlines at 250 kbit/s.

Three existing simulated tests fail on 4% to 7% of unlisted seeds before and after this change (`fetchesChannelWithFewestSourcesFirst`,
`weakUplinksHaveFewChildrenBeforeABurstBegins`, and by calculation the birthday punch of four links). Intermediate builds failed listed seeds.

## Costs

A cone end spends up to 896 mappings on one punch. Idle links are punched after half a minute, so a NAT with short lifetimes sees up to 448 probes every 31 s.

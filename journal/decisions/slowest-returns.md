# The slowest returns of `morning`: two fixes, and no gain beyond the noise

All figures are simulated, one run each, with 600 devices. `m` is `morning`, `f` is `morning-faults` and `s` is `morning-satellite`, each with its seed.
I traced `m9201`, `m9202` and `f9211`. `../plans/slowest-returns.patch` has every variant behind a system property, against `39b34fda`.

## Where the time goes

The returns outside sites whose overhead exceeds 30 s, sampled every 2 s on `39b34fda`. Each cell is the share of their time, and the mean rate in Mbit/s.
A return has 133 MB, so the deadline needs 18 Mbit/s from its first second.

| State | `m9201`, 13 returns | `m9202`, 13 | `m9203`, 7 |
| --- | --- | --- | --- |
| Symmetric, with a direct source that does not fill the downlink | 48%; 17 | 47%; 20 | 32%; 32 |
| Symmetric, only public uplinks, and its own NAT has no room for a punch | 13%; 5 | 26%; 10 | 43%; 7 |
| Symmetric, only public uplinks, and it waits for a peer's mappings | 5%; 7 | 7%; 8 | 3%; 5 |
| No UDP | 22%; 18 | 7%; 21 | 14%; 15 |
| The downlink is over 80% full | 12% | 13% | 8% |

From t = 40 to 110 s of `m9201`, the public members send 153 Mbit/s, which is all they have. On average 14 symmetric phones without a direct source and 5 phones
without UDP depend on that, and would need 340 Mbit/s. So the relays cannot be the fallback for all of them, however they share it.
A failed punch, or a source that leaves, costs a small NAT 31 s at the relay's rate, and one of them usually misses the deadline. A punch with 96 to 128 sockets fails
half to two fifths of the time if the cone has only one round of probes left.

## Variants

Violations, and the excess p90 in seconds, on `39b34fda`.

| Variant | `m9201` | `m9202` | `m9203` | Others |
| --- | --- | --- | --- | --- |
| Unchanged | 4; 29 | 5; 27 | 5; 20 | `f9211` 3; 22. `s9221` 4; 52 |
| **Unchanged, with one more second of warm-up** | 6; 41 | 4; 24 | | |
| Weights: a client reports the rate of its other sources, doubled if its downlink is full; limit 32 | 4; 27 | 4; 26 | | |
| Punches: no spare sources, and a slow source's delay restarts while the NAT is full | 4; 27 | 1; 24 | | |
| Concurrent tests of the lifetime count as one failure | | | | `f9211` 5; 23 |
| The request for sources has no gap (kept) | 5; 26 | 2; 20 | 5; 19 | |
| All of those, leases of 256 probes, and no relays beside a direct source of 16 Mbit/s | 5; 31 | 3; 21 | 3; 20 | |
| Stripes only without working UDP (kept) | 2; 33 | 3; 23 | 6; 19 | `s9221` 1; 47 |
| That, and UDP candidates beside a TCP session with the relay | Identical | | | |

The second row is the noise, and no variant exceeds it. **Wrong guess: that weights were the limit.** The two sources that I traced already gave their symmetric clients half to two thirds of their uplinks.

## The two that were kept

Each corrects a fault that a deterministic test shows.

- **The gap.** A request for sources was renewed only by a count above its own plus the failed punches, so it lapsed every few seconds. In that tick the small
  channel seemed to have the largest backlog. One phone of `m9201` spent a punch, its only one for 31 s, on a peer without its large channel, probably for that reason.
- **Stripes.** At a saturated relay, TCP wins many races of devices that have UDP. Their stripes filled the 256 optional connections of all three relays of `m9201`. A phone without UDP
  that returned later was refused, and fetched 8 Mbit/s through an idle relay of 109; with stripes such a phone gets 55. The peak is now 86 connections.
  The cost is that a device with UDP has one TCP connection to a member that it reaches only over TCP.

I chose them by the table above, and then compared them on `34df2e0c`, where **the gain did not repeat**:

| | `m9202` | `f9211` | `f9213` | `s9221` | `s9222` |
| --- | --- | --- | --- | --- | --- |
| Neither | 2; 23 | 6; 19 | 12; 35 | 4; 48 | 14; 36 |
| Stripes | 2; 29 | 8; 23 | | 5; 53 | 15; 38 |
| Both | 4; 27 | 8; 26 | 12; 34 | 6; 50 | 13; 39 |

Both together are 3 s worse in the mean p90, which is within the noise, but has the same sign in four of five runs. A phone without UDP that gets its stripes also gets its weight of 8,
and the symmetric phones pay for it. Five runs cannot tell whether that is the cause. On `39b34fda`, `f9213` has 12; 29, `s9222` has 6; 28 and `f9212` has 19; 55.

## Found, and not corrected

| Fault | Evidence |
| --- | --- |
| A policed uplink can keep the class of its probe | A laptop of `m9202` sent its full 14 Mbit/s for a minute, with 9% to 39% loss, and published 153. Small NATs punch it first. Two others corrected their class after 10 to 20 s. |
| An interruption delays the test of the lifetime | In `f9211`, a quarter of the symmetric phones assumed 301 s for 64 to 116 s after their first punch. With one failure for concurrent tests it was 60 to 84 s. |
| A cone with 480 to 864 charged mappings rejects every punch | A lease has 448. A spare source's proposal passes only if the cone has charged none. |
| A phone without UDP keeps its relays | In `scarce-relays` (1,400 devices, 200 s, seed 9231) three of them shared a full relay for 50 s after another had resumed. The run ends with one `lost`, which is complete if it lasts 230 s. |
| Two weak contacts collapse | `f9212` has 15 Mbit/s of public uplink left, with up to 42% loss and 270 TCP connections. One phone is isolated for 30.4 s. On `39b34fda` another fails five punches in a row through a relay with a round trip of up to 3 s, and ends as `lost`, at 0.3 Mbit/s. I did not trace the punches. |
| A site behind a satellite link | Nine of the 13 violations of `s9222` are one crew, which needs about 72 s on 33 Mbit/s. |

The test of the lifetime is [corrected, and the cone's lease partly](last-punch.md).

## Random faults

Of 3,050 new extended seeds, two fail: 91006130 on `39b34fda`, and 91011176 on `34df2e0c` with both fixes. Each has one `caughtUp` that is 31 or 32 s late. In both the faulty member
delivers a message, announces a false head and loses its link, and `caughtUp` returns with that link. That is the known retained head, here with correct peers in reach.
The seeds are 100 from 91000000 and 200 from each of 91001000 to 91008000 on the first build, 225 from each of 91010000 to 91014000 on the second, and 225 from 91015000 on `f7ff08c9`.

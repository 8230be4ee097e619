# Relays on demand, and punching symmetric NATs

## Problem

In 0.1.0 every byte to a member behind a symmetric NAT crossed a public uplink (N9), and a relay was chosen before the
punch, from NAT types and earlier failures. Where the types looked fine and no direct path worked, links took several
timeouts or never formed (N2, N10). A relay was named by one address, which the other end might not reach (N3).

## Relays

A relay for every ticket would cost each member a standing connection to a contact, and each contact a slot for every
handshake. A second ticket after a short timeout would restart handshakes that are merely slow. I built neither: a relay is
added to the pending ticket when the connection is overdue, and races the punch. That replaced the counters of failed
punches, the stored suspicion and the standing connection.

Real, in network namespaces, at a load of 30 to 50 on 32 cores: with client isolation all posts were saved and delivered in
2.6 s, with an IPv6-only phone in 1.1 s, and with UDP blocked in 1.9 s. A symmetric phone fetched 40 MB past two 1 Mbit/s
contacts in 2.9 s.

## Birthday punches

Simulated: `steady --devices 2000 --duration-s 120 --public-percent 0.3 --symmetric-percent 50`, one run for each cell. A
run has about 50 returns, so the p99 is the largest excess. Brackets give the returns that the end of the run cut off. The
last row also has other changes to the catch-up and the testbed.

| Variant | Seed 1, s | Seed 2, s | Seed 3, s |
| --- | --- | --- | --- |
| 0.1.0, with 3, 8 and 9 violations | 73.3 (9) | 56.1 (16) | 73.8 (13) |
| Each end starts its half at once, and queues it | 13.1 (7) | | |
| Both ends agree first, and a member spreads its links over relays | 6.2 (5) | 10.8 (1) | |
| That, with one stage of 192 sockets in place of three of 96 | 16.1 (4) | | |
| The third row, with public members ranked last by symmetric ones too | | 10.0 (1) | |
| The third row on later commits (seed 2: 750c8bf; others: 6349253) | 3.8 (4) | 5.6 (1) | 8.1 (2) |

No variant had a violation.

- My wrong guess was that the ends needed no agreement. A NAT keeps about 1,000 mappings, so a cone laptop affords about
  two punches in 30 s, and each end spent its budget while the other waited for its own. About 19% of 2,007 attempts
  succeeded; with the agreement, 95% of 497. I did not measure the spreading of relays by itself.
- One larger stage gave no clear gain. Its slowest return had an unused source, which is not the punch's doing.
- Ranking public members last took their uplink use from 40% to 25%, but the median excess from 1.83 to 1.99 s. Not kept.
- The remaining tail is laptops that decline, because they are still punching the links of the fleet's cold start.

Random-fault seed 39075 then showed a member with a broker and no relay, isolated for 31 s. A pending ticket that gets no
relay now starts the birthday punch itself.

That punch at first lacked the agreement. In `faults --devices 2000` all contacts stop at 200 s, and two symmetric members
had no link in one channel for 30.5 s. The traced one started three punches at once, got one link outside that channel, and
had no mappings for another until they expired after 31 s. Meanwhile cone laptops spent theirs on probes that it could not
answer. Each end now starts only on the other's PUNCH_OFFER, which costs up to one round trip through the broker. In the first
240 s (seed 1, 3e8046a with this change alone) the longest isolation fell from 30.5 to 10.5 s. Mappings are still not
reserved for a channel without a link, so agreed punches for other channels can exhaust them.

A NAT with few mappings cannot be detected from inside. There the first punch fills the table for 30 s.

## Handshakes that stayed pending

With slow public members, real phones had "a handshake pending for 60 s". By reading, each handshake ended within 12 s, but
an overdue attempt started the next, so the count never reached zero. Dropping the answers to one phone reproduces that in
`PathSelectionTest`, provided that it never runs out of candidates. Attempts that overlap for 30 s without a link now end
before the next starts. An abandoned ticket is also withdrawn from its other end. I did not repeat the real run.

## The join

Simulated `steady`, 600 devices, the ten slowest returns, without the 0.5 s of process start: the first link took 0.33 s on
0.1.0, and now takes 0.21 s if it is to a contact and 0.33 s otherwise. The first message took 0.56 to 0.57 s, and now 0.39
to 0.52 s. That is the gain of all layers together. The handshake has as many round trips as before. Offers that the
contact addresses would save one, but need a change of the ticket audit, and I did not build them.

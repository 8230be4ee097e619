# Returns through one saturated relay missed their deadline

Found by a model, in random-fault seed 124160 (simulated). 27 members behind symmetric NATs rejoin through one contact with an uplink of 5 Mbit/s.
The seed failed or passed with the timing of unrelated changes; see also [punch-budget.md](../../decisions/punch-budget.md).

**Causes.**

- The relay lifted its rate limit 1 s after the last saturated sample. All its queues then overflowed the modem at once, and the estimate of
  a capacity of 625 kB/s swung between 206 and 1,720 kB/s. In the low phases urgent packets took the whole limit, and bulk packets got nothing.
- A member took its small share of that uplink for throttled UDP. The padding over TCP bypasses the relay's scheduler, so the trial confirmed that.
  The member then closed all its links in mid catch-up.

**Fix.** A relay keeps its limit for 4 s, in which the limit still grows by a tenth with each sample. While it has a limit, it answers no trial.
A trial without any response is repeated after 20 s instead of ten minutes.

Runs with a late return, among runs that differ only in the warm-up time (30 s plus multiples of 137 ms):

| Variant | Basic faults | Extended faults |
| --- | --- | --- |
| Before | 4 of 8 | 7 of 8 |
| No trial at a saturated relay | 2 of 8 | 7 of 8 |
| And the longer limit (chosen) | 0 of 12 | 5 of 12 |
| And a slower growth of the limit | 0 of 12 | 5 of 12 |
| The chosen one, and no duplicate requests between relayed sources | 1 of 12 | 6 of 12 |

That was too little: after unrelated commits the basic seed failed again, with 2 of 6 timings. Each returning member also fetched a preview of about 150 kB,
for a backlog of 565 kB that contains the same messages. Behind a relay with a round trip of over 500 ms, a backlog of up to 1 MiB now gets no preview.
Then 0 of 12 basic and 3 of 12 extended runs fail, and in the basic ones the traced phone finishes at 105 s on average instead of 112 s; its deadline is 117 s.
Keeping the preview for `high` channels removed the gain.

**Cost.** Such a return shows its newest messages only with the backlog. A device whose UDP is throttled stays on UDP while its contact is a saturated relay. Where TCP is blocked, an impaired device tries it every 20 s.

**What stays open.** The extended seed passes as it stands, but not with every timing, so it stays in `OpenFaultBugsTest`. The basic seed's least margin was 3 s. Handshakes, heartbeats and repairs
fill the relay for the first 12 s. `rebaseForeignDelay` also sometimes takes a relay's own queue for another program's, and lifts the limit.

**Tests.** `SaturatedRelayTest`, and the basic seed in `RandomFaultRunTest`.

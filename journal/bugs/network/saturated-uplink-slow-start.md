# A return behind a saturated uplink needed 24 s to reach its rate

Found by a model with `SaturatedUplinkTest`, where another program keeps a round trip of 2.5 s.

**Cause.** Three limits in series. A source's window grew by 60% in a round, because BBR's target follows rate samples that lag it. A pipeline's depth followed a rate that was averaged over four round trips.
And 6 MB in flight carry 13 Mbit/s.

**Fix.** From a round trip of 1 s, the window doubles in each round of the start-up, and the budget may reach 12 MB. A pipeline's rate covers at most 2 s.

| Simulated, seeds 1 to 4, seconds | 41 MB, symmetric NAT | 82 MB, cone NAT |
| --- | --- | --- |
| Before | 58.5 to 61.5 | 75 to 78 |
| Doubling alone, seeds 1 and 2 | 51, 53.5 | 77.5, 74 |
| With 12 MB in flight and a reorder buffer of 16 MB | 49 to 52.5 | 62.5 to 67 |
| And the shorter average | 45.5 to 52.5 | 62 to 65.5 |
| That with the old reorder buffer (chosen) | 46 to 53 | 64.5 to 69 |
| The fourth row, and a punched path inherits the relayed one's window | 43 to 52.5 | The same |
| That, and the window triples | 44.5 to 52.5 | 60.5 to 65 |

**Still open.** 82 MB miss 60 s. The links open after 9 s, the comparison ends after 11 s, the downlink needs 36 s, five doublings lose about 10 s, and the last request takes 2.5 s.
Only a first window of megabytes would help, and a device cannot tell this path from a slow downlink with a deep queue.

**Test.** `catchesUpBehindASymmetricNatIfTheUploadPrecedesTheLinks`, which was an expected failure.

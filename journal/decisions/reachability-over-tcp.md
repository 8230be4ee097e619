# A contact whose peers have no UDP

## Problem

Of 500 simulated phones without UDP on one contact, 82 were isolated for up to 54 s. The contact refused 96,000 of 143,000 offers, and the
last entry took its rate limit for the cause. The counters also showed that it had opened no relay at all. It had never become public,
since the proof is a UDP dial from a fresh port, and nobody could make one. The phones evicted one another from its 53 slots.

| Variant | Isolated over 30 s; longest | Offers | Timeouts |
| --- | --- | --- | --- |
| Before | 82; 54 s | 143,224 | 38,983 |
| An inbound TCP connection is a proof | 154; 92 s | 34,306 | 25,031 |
| And 4,096 relayed links in place of 512 | 0; 3.3 s | 2,492 | 6 |

The first change alone is worse: three links for each phone are 750, and a phone without one of the 512 had nothing. The limit protects only
a few hundred bytes for each entry, because the rate and the queues have limits of their own. It now follows from the limit on TCP connections.
Beyond that limit joins are refused with a retry delay: of 1,200 phones, 263 were isolated over 30 s, where 176 cannot fit.

## Extended seed 812535

A restarted contact sent its first two requests for a proof to peers that a partition had just cut off, and the backoff put the third 34 s
later. Never backing off once dialed would make a former contact behind a firewall probe for ever. Each unsolicited connection now ends the
backoff instead, so there is at most one probe for each such connection.

# A relay behind a policer kept no limit, and a policed source kept the class of its probe

Found by a model in traces of simulated `morning`.

**How it showed.** Behind a policer or a queue under 30 ms, a relay dropped a tenth to a third of its packets. A phone without UDP got a fifth or less of a symmetric phone's share, although it has
eight times the weight. A laptop that was policed at 14 Mbit/s published 153, so small NATs punched it first.

**Cause.** The estimator needed a queue of 20 ms, or a loss of 11% on most measured connections. Idle connections count among those, and their small packets pass a policer. A relay does not see the loss of what it forwards.

**Fix.** `PolicerDetector` sends padded probes to the nearest peers while loss is possible, and limits the rate if they are lost. See [the decision](../../decisions/relay-uplinks.md).

**Cost.** 3% more bytes, at most 75 kB/s, while a device relays or loses packets and has seen no deep queue. Behind a policer the total goodput is 3 to 4% lower. No format changes.

**Tests.** `PolicedUplinkTest`, and `SharedRelayTest` with queues of 0 and 21 ms. Without the fix the relay drops 26% and 32%, and the capacity is eleven times too high.

# Pruned posts of earlier releases (open)

Testers, models, found both cases. Each lacks information that the earlier release did not record.

## An idempotency key accepts another payload

A keyed post of d823aec or c5910364 has only its id: 24 bits of the key's hash, and 40 bits of a hash of the key and the payload.
Testing a key against it needs the payload, which retention must delete.

| Option | Result |
| --- | --- |
| Keep the payload | Breaks retention. |
| Keep the hash function's state | The key precedes the payload in its input, and is unknown at the pruning. |
| Refuse each key whose 24 bits match | By calculation, 100,000 such posts would refuse 0.6% of all new keys, for good. That harms correct programs, to report an error of incorrect ones. |

A retry with the same payload is recognized. Test: `RepeatedPostTest#refusesKeyOfAPrunedPostWithoutKeyHashWithAnotherPayload`, an expected failure.

## Posts of 0.1.0 follow their successors

A follower takes a floor from its only peer, and delivers the later posts. A holder then links that has had the older posts for less than
the period. They have no clock, so the follower sees the same frames whether the first peer was right or has pruned too early.

| Option | Result |
| --- | --- |
| Wait for a second peer | With one peer online, the later posts never arrive (promise 2). It waits [10 s](sole-witness-floor-order.md). |
| Never fetch them | One faulty peer hides saved messages for good. |
| Deliver them late | Chosen: a wrong order, and no loss. |

Test: `HistoryFetchTest#keepsOrderOfUntimedPostsThatLateHolderHasReceivedRecently`, an expected failure.

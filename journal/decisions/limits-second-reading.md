# Second reading of five impossibility arguments

A model that did not write the arguments checked them by reasoning.

| Limit | Verdict | Test of the truthful answer |
| --- | --- | --- |
| A resume by offset after a restore of the whole directory | Holds. Two readers send the same request to the same files, and need opposite answers. | `ResumeAfterIdTest` |
| A restored author overtakes a post that it does not know | Holds where the author has no trace of the post. It does **not** cover an author that has a saved length for it but no header with its tag ([entry](../bugs/order/wiped-author-omits-saved-length.md)): that state differs from that of an author that never posted. There the obstacle is the header format, which needs the tag. | None |
| A pruned idempotency key of an earlier build is reusable | Holds. Without the payload only 24 bits can be compared, and `RepeatedPostTest` finds two keys that share them. | `RepeatedPostTest` |
| Dependencies in pruned headers of earlier builds | Holds only where the header is deleted on every device. `FloorOrderTest`'s scenario uses `since` floors, whose headers peers still have, so the argument does not excuse it. | None |
| A wrong clock moves replies | Holds for an order that is a function of the signed messages, as it must be to agree on all devices. | `order/wrong_clock_moves_other_posts` |

# One class decides where a feed starts

## Problem
The design review counted 141 bug reports that mention floors, `since` or retention. Four classes each decided a part: `ProvisionalFloors` what is owed,
`FloorSelector` the limits of a poll and where a fetch starts, `FloorNegotiator` whether a feed may have a floor, and `RangeVerifier` whether a range may be appended.
Four more compared timestamps with `since` themselves.

## Decision
`FeedBounds` has all of these decisions, for retention, `since` and `max_bytes`. `FloorNegotiator` runs the polls, `FloorSelector` counts their votes, and `FloorEntries` stores the results.
The catch-up has no `since` comparison left, and uses `FeedFloor` only to read a sequence number.

| Deleted | Replaced by |
| --- | --- |
| `ProvisionalFloors`, `OfferFilter` | `FeedBounds`, and direct calls |
| The methods by which `FloorNegotiator` and `ChannelSession` forwarded calls | `ChannelCatchUp` implements `FloorNegotiator.Host` |

| Rejected | Reason |
| --- | --- |
| Deleting `FloorNegotiator.Host` too, as the plan said | The catch-up and the polls call each other. Without one interface, their packages form a cycle. |
| Moving the own feed's uses of floors out of `replication` | They read where the feed starts, and decide nothing about it. |
| Moving the eviction itself | `LogEvictor` decides when a log may lose messages. The floors that follow are ordinary pruned ones. |

## Results
The change is meant to alter no behavior. Sixty histories with budgets, from seed 3000000300000, have the same counts of posts, deliveries and `pruned` errors, and the same violations, before and after it.

It saves no lines: the review's estimate of 600, and the plan's of 120, were wrong. The rules were scattered, but hardly repeated.

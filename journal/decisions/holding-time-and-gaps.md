# Holding time, gaps and order across floors

Black-box cases that combine retention with a second feature failed: a clock step deleted saved messages, a restored author's
posts were hidden, sequence 11 followed 5 without notice, and the device stream lost an author's order.

## Clock steps

Four clocks that were wrong together confirmed each other, and their correction counted as 400 days.

| Option | Outcome |
| --- | --- |
| Subtract observed steps in memory | A restart after the step counts it after all. |
| One counter that gains the stopped time when it is confirmed | Messages fetched before the confirmation age by the whole absence. |
| Compare wall times only within an epoch without steps | Each suspension of a laptop discards all its earlier stopped time. |
| A confirmed time whose origin is forgotten, durably, at a step | Chosen. It continues by uptime across the step. |

A clock that went back while the device was stopped is not confirmed, or its return would count the same time twice. The
price: a suspension that stops the monotonic clock no longer counts, so such devices delete late.

## `since`

Sources now exclude only what they had received by then. Wall times of arrival would have been exact, but wrong together with
the author's clock. Holding times are a safe bound and already existed; they are now sampled each second instead of each
hour. The request carries the age of `since`, so an author with a slow clock is a correct source too.

## Reused sequence numbers

A wholly pruned feed is in nobody's vector, so a restored author started at 1. Peers told old from new by the clock, which
another author had advanced. The author now polls for its own floor before its first post, and the fallback also compares
timestamps. An exact fallback needs a hash of every pruned message for ever, so it was not built. What remains: an author
that loses its disk, whose own clock has gone back, and none of whose peers knows its floor.

## Gaps

A reader at offset 5 that gets 410 needs a different `after` to resume from, so a gap takes an offset.

| Option | Outcome |
| --- | --- |
| A gap when the floor is added | Ends streams for feeds that never continue, and stops a reader before other authors' messages. |
| A gap before each first message above a floor | One 410 for each of 1,200 authors. |
| Before the first such message, covering all floors so far | Chosen. |
| No gap for a feed that the log did not know | Silent for an author who began during the absence. |
| The same, unless the floor is newer than the log | Silent in 8 of 500 random histories: paused channels, and floors of 0.1.0 without a clock. |
| A gap for every floor after the log's first message, which a reader from the start skips if no author's messages surround it | Chosen. It needs no clock, and a new device's history still reads in one request. |

In the device stream, pruned and kept channels interleave, so skipping "only those" by position means a 410 for every run.
The cursor instead carries the number of pruned messages that its reader knows of. My first version added that to every
cursor after any pruning, which changed the cursors of a released fixture; now only a reader that has skipped one gets it.

## Order across a floor

The excluded predecessor held the dependency. Carrying dependencies in floors would take them from unsigned answers. But every
later message of the author depends on the one above the floor, so delivering that one last among the deliverable is
exact, once the other channels are complete. Timestamps decide only between two feeds that both start above floors.

## What random histories found afterwards

| Fault | Fix |
| --- | --- |
| Holders that had pruned an unsaved post never acknowledged it. | They acknowledge their floor, which covers the earlier posts. My first rule also covered a post on a branch that a floor had superseded, which nobody held. |
| A restored author names a draft by a sequence bound below its floor, so readers took it for pruned. | The header's extension carries that draft's timestamp. Making the post wait for the other channel would have delayed saving. |
| A replay added a gap for pruned messages that had been delivered out of offset order. | It counts them, and decides at its end. |
| A peer that joined a query during its poll was never asked. | A query without votes is repeated with such peers. |
| A cursor of a lost store that is below the new store's floor gets `pruned`, and its reader may see a post again. | None: checking it needs a hash for every pruned offset. |
| A fast author's clock is below its timestamp, so an adopted floor did not cover its pruned draft, and its messages were held for ever. | A floor keeps a bound on all timestamps below it. I had assumed that a clock is never below its timestamp. |

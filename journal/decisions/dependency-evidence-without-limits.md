# Dependency evidence has no scan limits

**Problem.** A header names a saved message in another channel, the log lacks it, and `caughtUp` was true. Four causes were known from
reading ([first](../bugs/order/inherited-dependency-caught-up.md), [second](../bugs/order/dependency-evidence-lost.md)). Eight new cases of
`DependencyEvidenceTest` failed for them.

**Rule.** A saved message is missing until its tag is found, or a floor or release covers it. Doubt gives `unknown`.

| Cause | Chosen | Not built |
| --- | --- | --- |
| Under `since`, a saved length or a dependency on a private channel has no timestamp, and counted as excluded. | It is evidence until a floor covers it. A holder's offer starts the usual poll, so no new request is needed. The state is `unknown`, and the device still searches for sources. | The naming header's timestamp as an upper bound: wrong after a backward step of the author's clock. `behind`: it would claim that the message is owed. |
| The linear search for a tag ended 1,024 messages below the feed's end. | `TagSearch` caches the misses of longer searches. An append of that tag removes the entry: at most 3 searches in 120 s. | An index of tags: a row for every message, for a case that needs a fork. A permanent cache: a failed read also looks like a miss, so entries last 60 s. |
| The scan of a new follow ended 4,096 messages below the heads. | No limit. Only feeds whose last header is from an earlier release, or names a missing unsaved post, are read back. | |
| The scan read no archive. | `FrontierScan` reads any log through the store. The channels that an unchanged log names are cached, up to 256 for each log. | Opening a session for each archive: the next maintenance closes it during the scan. |

**Wrong guess.** The scan first detected a log that was closed during a read by the identity of the `ChannelLog`. A store may return a
new wrapper for each call, so it would never have ended there. It now repeats an empty result once.

**Costs, not measured.** The first new follow of a process opens every archive once, one at a time, and is not `current` before that ends.
Each new follow reads the feeds of earlier releases whole, until their authors post again. A device with `since` stays `unknown` for a
message that turns out to be old, until it reaches a holder or runs `forget-backlog`. A faulty author can name a new absent tag in each
range, and so cause one linear search of its own feed for each.

**Not covered.** One dependency is kept for each author and channel. If a missing dependency is replaced by a higher one
on another branch, and only that one arrives, the lower one is no longer evidence.
`keepsDependencyThatAHigherOneOnAnotherBranchFollows` is an expected failure. Two dependencies above the feed's end do not show whether they
share a branch, and keeping all of them costs an entry for each header of a backlog. One entry for each naming branch or channel grows with pairs of channels.
The next step, untried: when a dependency that has replaced another is found, repeat the scan, since the heads of the other logs still name
both. That would delay `current` after every catch-up of several channels, so it needs a measurement.

# Gaps and tombstones at caches

## Problem
Ten scripts showed a cache that hid a skip from its readers, skipped the wrong backlog, withheld new posts, or evicted the wrong messages. Most had one root: a cache reused the rules of retention,
which assume that a removed message is at least a day old.

## Rules
- Each poll that adds floors to a cache adds one gap, and neither the first opening nor a reader's first hour hides it. A cache drops arriving ancestors of such a floor.
- One class, `BacklogLimit`, decides on a skip, before the download. A return to 20 MB under a limit of 8 MiB took 4.3 MB, against 13.7 to 20.5 MB before (one run of three returns, real processes).
- What cannot be bounded lies outside the limit: the tombstones of own posts, and the excess of a filter from a higher limit.
- A header says how far its author lacks its feed.

## Options
Only the chosen ones were built, except where noted.

| Question | Option | Result |
| --- | --- | --- |
| How a download pauses for its poll | Drop every range of the feed | Built first. `BudgetTest.pollThatEndsAfterTheEvictionOfItsMessageAddsNoGap` failed: pushes that had already arrived became a needless gap. Only requested ranges are dropped. |
| The check of each second | Delete it | Kept, in the same class: the limit and the estimated sizes change after an offer is admitted. |
| When a reader's start ends at a cache | At its first read | A new phone's `tail --follow` would fail on history from before its follow. |
| | At the first read after the catch-up | The device stream needs several reads to pass old gaps. The read must also reach the end. |
| The filter's minimum | 256 KiB at any limit | The random histories, whose limits are a few KB, would never see a false positive. Only `evict` uses that size. |
| Own tombstones | Files with a new suffix | 0.2.0 would ignore them, and post retries twice. A permanent run is recognized by its first row. |
| The unchecked length after lost tombstones | The present floor | It rises with each pruning, so a draft that is signed again would fork the feed. The first value is stored as a row. |
| The newest messages | Append them again as repeats | Each copy takes one of a feed's 256 branches, and pages would have to tell them from real repeats. They go into one small file. |
| | Fetch a backlog in the order of the clocks | It does not help a device that gets its limit after the catch-up. |

The random histories found the hidden skip in 1 of 42 seeds from 5000000200000 without the fixes (seed 5000000200009), and no violation in 60 with them.

## Not done
Two bugs need an id in each cursor. Neither option was built, because both change the text of every cursor.

- **A whole data directory is restored from before its first follow** (`retention/restored_directory_cursor_misses_gap`). The first opening then covers floors that a stored cursor's reader has not been told of.
  A tag in `identity/served-offsets`, carried in the unused count of a channel's cursor, would decide it for a channel's stream. It does not for the device stream, whose cursor from before a follow is legitimate.
  Ending the cover at the log's first offset would pass the script, but gives `PRUNED` to each new follower that posts first, and misses a resume cursor at offset 0.
- **A reader that lags by over 4,096 evicted offsets gets `OFFSET_MISMATCH`.** A log's id survives a restore, so it needs an id for each process, with its first offset. That is a synced write for each cache at each start.

A backup that lacks a run of tombstones still lets its own streams repeat a retry. Peers have no tombstone to give if they joined after the pruning, and no frame asks for one.

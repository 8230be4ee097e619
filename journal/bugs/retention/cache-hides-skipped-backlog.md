# Readers were not told of a backlog that a cache had skipped

Found by the client tester, a model, on 3c98c371, with three scripts in `clients/`.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `new_cache_stores_no_gap` | A resumed reader got sequence 787 first. | The first opening covered the floors of the next 60 s. | Each poll that adds floors to a cache adds a gap. | `SkippedBacklogTest.newCacheReportsSkipToResumedReader` |
| `waiting_reader_misses_skipped_backlog` | So did an open reader of an empty channel. | It skipped gaps for an hour after the channel was caught up. | At a cache, its start ends with the first read that finds the channel caught up and empty. | `reportsSkipToReaderOfEmptyChannel` |
| `skip_gap_precedes_older_messages` | `PRUNED`, six older messages, and then a jump of 966 without an error. | Responses in flight attached below the new floor. | A cache drops the ancestors of a pruned floor. Any log that has delivered some adds a second gap before the floor's successor. | `downloadsOnlyTheNewestPartAfterOneGap`, `CacheTombstoneTest.addsSecondGapIfAncestorsOfFloorFollowTheFirst` |

**Cost.** A reader whose cursor precedes a new cache's first catch-up gets `PRUNED` for the old history too. The random histories check each jump in a sequence (`SequenceJumpCheck`).

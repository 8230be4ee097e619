# The history below a lowered `since` came from one source at a time

Found by a tester, a model: `retention/since_extension_single_source`. It missed the 60 s that a new follower met.

**Cause.** An offer below the feed's end counted as a fork, which has one outstanding span.

**Fix.** The history below a floor has a `MissingFeed` of its own, whose stored sequence is the end of the fetched prefix. It is split among the holders like any backlog, and counts as missing.
If a range does not attach, or attaches without moving that end, it falls back to the search for forks. The cost is a map lookup for each offer.

**Test.** `HistoryFetchTest#fetchesHistoryBelowLoweredSinceFromAllHoldersAtOnce`.

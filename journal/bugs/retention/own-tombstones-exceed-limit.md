# The tombstones of own posts displaced every message of a cache

Found by the client tester, a model, on 3c98c371 (`clients/own_tombstones_exceed_limit`). After 300,000 keyed posts, a phone with a limit of 8 MiB evicted each new message within seconds.

**Cause.** A cache keeps about 30 bytes for each own keyed post for good. `LogBudget` counted them, and could free only segments. Each eviction also rewrote those rows, and
runs were dropped only at the start of the next eviction.

**Fix.** Own rows move to permanent runs, which are merged by size and lie outside the limit. Runs are dropped at the end of each eviction.

**Cost.** The directory exceeds `storedBytes` by those runs. **Test.** `CacheTombstoneTest.ownTombstonesLeaveSpaceForMessages`.

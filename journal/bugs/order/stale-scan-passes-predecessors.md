# The device stream took a stopped or stale scan for complete

- **Found by** the record tester, a model: `scripts/bugs/storage/skipped_dependency_passes_damage.py` and
  `retention/floor_during_merge_late_gap.py`. A later post preceded its author's earlier ones, or the gap for them.
- **Cause.** For a skipped dependency, `StreamMerger` searched only the held messages. Damage or a missing key may have stopped the scan
  before others, and a gap may have become durable after it.
- **Fix.** The message waits while that channel has new entries or, if its scan is stopped, a readable earlier message of the author.
  The same mistake was in the wait of a message above a floor, and in `baltic release`, which passed held predecessors. A release also
  counted a floor that was not yet durable; that one was found by reading, and has no test.
- **Cost.** Damage in a paused channel holds its authors' later posts in other channels until the repair.
- **Not covered.** A gap beyond damage is reported only after the repair.
- **Test.** `StreamMergerTest`.

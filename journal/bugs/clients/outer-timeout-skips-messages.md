# A timeout on another future's stage skips a decoded batch (open)

- **Found by:** The clients tester, a model.
- **How it showed:** `other.thenCompose(Subscription::readNext).thenApply(decode).get(timeout)` received none of three messages that arrived between polls.
  So did `other.applyToEither(read, decode)`, and `allOf` of a stage.
- **Cause:** The wait is on a future of the JDK, and `decode` accesses the list although its result reaches nobody.
- **Why no fix exists:** The library sees the same calls whether or not that wait has timed out. Offering the batch again would repeat every batch for a reader whose waits succeed.
  The manual now names these forms beside `anyOf`.
- **Test:** `clients/outer_timeout_skips_messages`, an expected failure.

The tracking of read stages is superseded by [reads that take a cursor](../../decisions/cursor-reads.md).

# Streams report what they cannot deliver

## Built: a log that fails to open

History 1000000770150 aborted because `readAvailable` did not end in 20 s. An opening had failed on an unreadable index file, and that
exception is also the sign of a running rebuild. `DiskStore.hasOpeningFailed` now distinguishes them, also for a failed recovery, and the
read fails with `DAMAGED`. That simulated history passes; there is no directed test.

**Open:** an opening that fails for another cause gives a raw `StoreException`, also to a `readNext` that joins an opening which is
already failing. [This test](../streams-report-obstacles.patch) fails on the raw exception.

## Written, but never applied or compiled

[The edit script](../streams-report-obstacles.txt) (Python, run in the root) has these changes and their tests.

- Every store failure of a read is `DAMAGED` while a log has failed to open, except a full disk.
- `Subscription.getResumeCursor` and the header `Baltic-Cursor`. Bit 58 of the count marks a cursor at offset 0 that skips no gap.
- `Baltic-Resume: unverified`, instead of that header, after a resume by offset.
- `UNREADABLE` (410) with a resume cursor, where a former member's unreadable posts precede a readable one.
- The trailer is sent only after `TE: trailers`. The reported failure of Java's `HttpClient` did **not** reproduce on JDK 17.0.15, with
  `PrunedStreamIT` or with a mock server. The report came from reading 17.0.21, which was not run.

The scripts `waiting_http_reader_misses_pruned_gap` and `removed_member_stream_truncated` both fail on 4dfb187f.

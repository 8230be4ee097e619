# Streams report what they cannot deliver

**Rule:** every response gives a cursor, and every obstacle is an error, never an empty result.

| Problem, and how it showed | Decision | Test, seen to fail without it |
| --- | --- | --- |
| A reader without a message had no cursor. Its next request began at the start, and skipped what retention had removed meanwhile. | `Subscription.getResumeCursor` and the header `Baltic-Cursor`. Bit 58 of the count marks a cursor at offset 0 that skips no gap. `tail` loses its special case. | `PrunedGapTest`, `clients/waiting_http_reader_misses_pruned_gap` |
| A former member fetched its channel feed by feed. One author's unreadable posts then preceded another's readable ones, and the stream ended there silently. | `UNREADABLE` (410) with a resume cursor, only where a readable post follows. | `PrivateKeyDurabilityTest#removedMembersChannelStreamHasEachReadablePost`, `access/removed_member_stream_truncated` |
| History 1000000770150 aborted, because `readAvailable` took a failed opening for a rebuild and waited. Other causes gave a raw `StoreException`. | Every store failure of a read is `DAMAGED` while a log has failed to open, except a full disk. | `StoreFaultStreamTest#deviceStreamReportsRecordOfLogThatCannotBeOpened` |
| A read that began after a file was restored got the failure of an earlier opening. It showed as an intermittent test failure under load. | A failure reaches only the tasks that waited when the attempt was scheduled, and only on their thread. Later tasks share one new attempt. | `FaultIsolationTest#repeatsFailedOpeningForTaskThatHasJoinedIt`, `#keepsFailureOfAnOpeningFromOtherThreads` |
| Every truncated response had a trailer. | Only after `TE: trailers`. | `PrunedStreamIT` |

A resume by offset cannot be verified after a restore of the whole data directory, so its response has `Baltic-Resume: unverified` and no cursor.

## Rejected

- **Skipping the unreadable posts.** An earlier attempt did. A new addition makes them readable, and the reader's cursor would be past them.
- **The trailer alone.** `fetch`, `java.net.http` and `http.client` do not expose trailers.
- **An attempt for each waiting task.** By reasoning: a hundred queued posts would wait for a hundred failing openings.

## Wrong guesses and costs

- The reported failure of Java's `HttpClient` on an unrequested trailer did **not** reproduce on JDK 17.0.15, with `PrunedStreamIT` or with a
  mock server. The report came from reading 17.0.21, which was not run.
- `UNREADABLE` also reaches a device whose addition was undone after it had posted: its own post is readable, and follows the unreadable history.
- A client must read `Baltic-Cursor` to be told of a gap before its first message. Without it, a second request cannot be told from a first.

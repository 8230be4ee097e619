# A timed read of an attachment skipped bytes

- **Found by** a model, by reading; `clients/attachment_read_timeout_skips_bytes` showed it. After one `readNext().orTimeout(...)`, the reader ended
  normally with 2,934,464 of 3,000,000 bytes.
- **Cause.** The timeout ended only the application's future. The read went on, and its blocks went to a future that was already complete.
- **Fix.** The reader remembers its last read. If the application [won that future's outcome](../../decisions/claimed-outcomes.md), the next read takes over its bytes.
- **Cost.** An open reader retains its last 256 KiB.
- **Test.** `AttachmentCancellationTest.repeatedReadReturnsTheBytesOfAReadThatTimedOut`.

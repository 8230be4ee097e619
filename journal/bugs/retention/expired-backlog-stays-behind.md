# Evidence outlasted the retention of its backlog

- **Found by** a tester, a model: `retention/expired_backlog_stays_behind`.
- **Cause.** Only a peer's floor ended evidence, and no online peer had ever known the feed.
- **Fix.** `EvidenceExpiry` records when each feed's evidence was found, by the holding clock, and ends it one period later. A verified message among it becomes a provisional
  floor, so readers get a gap, and a later holder can still lower it. The evidence of other channels' headers ends likewise.
- **Rejected.** The message's own clock against the wall clock: a step of all clocks would then decide `caughtUp`.
- **Left open.** Evidence without a verified message, such as a saved length, ends without a gap. Readers get that with the author's next message.
- **Cost.** Under a retention policy, one more value of about 25 bytes for each missing feed.
- **Test.** `EvidenceExpiryTest`.

# A post during a short outage reached a removed member

Found by a tester, a model, on c5910364. The author posted while all its peers were suspected. The first packet after the outage let the draft be encrypted.

**Cause.** Each peer's `isCompared` flag from before the outage still counted. **Fix and cost:** see [the undetected outage](private-undetected-outage-stale-key.md).
**Test.** `RosterCheckTest.postDuringADetectedOutageWaitsForMoreThanTheFirstPeer`.

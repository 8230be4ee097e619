# An offline post was encrypted beside a LAN island

Found by a tester, a model, on c5910364. The LAN link opened before the join through the contact, which knew of the removal.

**Cause.** The island's "settled" and "caught up" were taken for a complete search. Waiting for the dials of contacts is not enough, since a contact
need not carry the channel. **Fix and cost:** the 8 s in [the undetected outage](private-undetected-outage-stale-key.md).
**Test.** `RosterCheckTest.offlinePostWaitsForALaterLinkAndIsSavedWithinTheDefaultTimeout`.

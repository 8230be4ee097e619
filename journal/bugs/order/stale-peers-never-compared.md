# stale_peers_never_compared

- **Found by** the random histories, seed 6001 on 1b659fa6.
- **Effect.** A complete, connected follower stayed `unknown`.
- **Cause.** A floor for an awaited dependency marks its peers for a new comparison, which starts once no query is left. If the last query ended because its announcer had left, `FloorNegotiator.startPoll` returned without that step, and nothing ran it later.
- **Fix.** Such queries are removed before the check. It costs nothing.
- **Test.** `FloorReasonTest#becomesCurrentAfterLastQueryHasLostItsAnnouncer`.

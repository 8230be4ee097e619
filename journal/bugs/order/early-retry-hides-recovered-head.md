# Early retry hides recovered head

- **Found by** a tester, a model: `scripts/bugs/order/early_retry_hides_recovered_head.py`. An author that had lost its store posted, and
  then retried a saved post of another channel. Readers got the new post first.
- **Cause.** `RecoveredHeads` took a recovered message for one of this store if the outbox had its id, which a retry shares.
- **Fix.** A pending post must also have the message's tag.
- **Cost.** None.
- **Test.** `RecoveredOrderTest#postFollowsRecoveredMessageThatALaterDraftRetries`.

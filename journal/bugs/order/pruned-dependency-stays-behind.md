# Pruned dependency stays behind

- **Found by** a model: `scripts/bugs/order/pruned_dependency_stays_behind.py`, a regression of
  9f39ab4e. A new follower stayed `behind`, and held the author's later post, for a pruned post that another channel's header names.
- **Cause.** A wholly pruned log was no archive, so once its followers had left, nobody supplied its policy and its floors.
- **Fix.** A log with a retention policy stays an archive when it is empty.
- **Cost.** Such a channel stays in its former holders' registrations, and each new carrier visits them, as for any other archive.
- **Test.** `CrossChannelEvidenceTest#whollyPrunedArchiveEndsTheEvidence`, with and without a restart. One assertion of `RetentionTest`
  required the old behavior, and now requires the new one.

# A retained false head kept a complete member from `caughtUp`

Found by the random-fault simulation, extended seed 61200075: `caught_up_overdue` for 79 s, until the run ended.

**Cause.** Not the overdue discovery, which was suspected: the member had four current peers. A faulty neighbor kept announcing false heads and
answering `NOT_FOUND`. The member lost its network just after one more, so no answer came, and `OfferEvidence` retained that head. It then
waited for the absent source, which takes an hour online.

**Fix.** No head is retained of a source that has retracted again after a repeated comparison within the last minute. Damage to a log explains only one retraction.

**Cost.** If such a source is correct, is the only one and leaves, its backlog is forgotten unless a signed message shows it.

**Limit.** A faulty source that delivers a range, never retracts and leaves still delays `caughtUp` by that hour. It cannot be told from a correct one.

**Tests.** `BacklogEvidenceTest#retainsNoHeadOfASourceThatKeepsRetractingHeads`, and the seed in `RandomFaultRunTest`.
`BacklogEvidenceTest#becomesCurrentAfterItsOnlySourceHasAnnouncedAFalseHeadAndLeft` shows the limit, as an expected failure.

# Offers were forgotten with their peers

- **Found by** the storage tester, a model: `single_posts_false_caught_up`, `short_branch_false_caught_up` and `sync_error_false_caught_up`
  in `scripts/bugs/storage`. A follower had a backlog within reach for 40 s, lost its sources, and reported `caughtUp`.
- **Cause.** Only a whole signed message that could not be appended outlasted its peers. A feed that lacks one message has none, the head of a
  shorter branch was never requested, and an append ended the offer before a failed sync discarded the message.
- **Fix.** `OfferEvidence` records the offers of a backlog every 5 s. A head that two members offer is evidence, since only one may be faulty.
  The heads of a single source that has delivered a verified range keep the state `unknown` while that source is absent. `PreviewFetcher`
  requests the head of every branch. `UnsyncedHeads` makes discarded appends evidence, and the fetch then pauses for a second.
- **Two versions failed on real processes** although their unit tests passed. At 64 kbit/s only one link opened, and its offers expired while
  a message was still arriving. Expired offers now count, and a linked source is awaited too unless another peer is current.
- **Cost.** A faulty source that delivers one range and announces a false head delays `current` by 3 minutes while it is the only current peer,
  and by an hour online if it leaves. Its revocation or `forget-backlog` ends that.
- **Not covered.** Promise 2 requires an unverifiable announcement to expire, so a single source's heads are forgotten after those times, and
  do not count if it has delivered nothing. A dependency that names a shorter branch, of which no holder was ever linked, is no evidence.
- **Test.** `BacklogEvidenceTest`.

# Fork despite evidence

- **Found by** a tester, a model. An author that has lost its store is `behind` on signed evidence of its own saved
  messages when their holder crashes; it then signs a new post in the middle of its feed, and a stream has that post before earlier saved
  ones.
- **Cause:** ForkGuard.checkFeed knows only the watermark and unsigned offers, which delay a post only until they expire. It does not
  consult BacklogEvidence, which holds the verified head of the own feed, so the author forks although it knows of the missing messages.
  Promise 3 allows a reused sequence number only if the author could not know of them.
- **Fix:** `FeedWriter.sequencePosts` waits while evidence of an own message is missing.
- **Cost:** Posts stay `stored` until a holder returns or `forget-backlog` runs; `doctor` names that command for a channel that is `behind`.
- **Test:** `BacklogEvidenceTest#signsNoPostWhileItHasEvidenceOfOwnMessages`, and `scripts/bugs/order/fork_despite_evidence.py`.

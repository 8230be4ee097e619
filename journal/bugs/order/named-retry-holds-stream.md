# A post that names a retry's draft is held until its author returns (partly open)

- **Found by:** Random history 1000000008149 (`held_back`, simulated). It fails on a13c82ac; timing hides it on 0e7b9890 and later.
- **How it showed:** A device stream had the original of a retried post, and held the author's next, saved posts in another channel.
- **Cause:** After the loss of its store, the author retried a post. The draft has another tag than the original, and the next post named it. The author replaces
  the draft, and signs the release that tells readers so, only once its feed is known to be complete. Its comparison was not conclusive, and it left before the timeout of 10 s.
- **Fix:** In the trace the original arrived a second before the next post was saved. If the named draft and all earlier ones are known retries at signing, the post names the
  log's heads instead. It then has the dependencies that it would have had without the retry. The fix does not apply to a13c82ac, so the seed has not shown it.
- **Test:** `RecoveredOrderTest#postNamesRecoveredOriginalUnlessANewDraftPrecedesItsRetry`, seen to fail.

## Open: the original has not arrived

`CrossChannelEvidenceTest#deviceStreamDeliversSuccessorOfARetryWhoseAuthorStaysOffline` is an expected failure. In it, offline holders keep the retry a draft, and the author cannot tell it
from a new post. Readers wait as for any unsaved predecessor of an offline author. The options are reasoned, not built:

| Option | Why not |
| --- | --- |
| A release as soon as the original arrives | It fixes the preceding sequence number for good, so later parts of the recovered feed could follow their successor. |
| Delay the next post | One channel's saves would wait for another's holders. |
| Readers match the draft to its original, by the post id and the draft's timestamp | The draft also stands for earlier drafts, which may be new. Their successor would overtake them. |
| The same, with a header that names every pending draft by its id | Sound, but a new kind of dependency for releases, floors, inheritance and encryption. It is the next step. |

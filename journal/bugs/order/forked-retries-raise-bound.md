# Retries of two branches leave a dependency above its message

- **Found by:** The record tester, a model: `scripts/bugs/record/forked_retries_raise_bound.py`.
- **How it showed:** A reader had every message, and its device stream held a saved post while the author was offline.
- **Cause:** The lower bound of a draft counts the drafts before it. Two of them were retries whose originals share a sequence number, so the draft was named as 3 and signed as 2.
- **Fix:** When the naming post is signed, `FeedWriter.findBound` subtracts the retries that this process has found, if the feed has several heads.
- **Cost:** None in a feed with one head.
- **Limits:** If the naming post is signed before both originals are fetched, or by a later process than the one that fetched them, readers still wait for the author's release.
- **Test:** `RecoveredOrderTest#draftBoundExcludesRetriesOfTwoBranches`.

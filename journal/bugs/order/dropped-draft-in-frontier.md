# Dropped draft in frontier

- **Found by** a model, in a unit test of the hypothesis that `post-order` can reach the disk before the outbox. It was not run
  on real processes. A post named a draft that a failed sync had dropped, so device streams would hold it without end.
- **Cause.** If retention had pruned the whole own feed, its recorded frontier was kept, even if that was the dropped draft.
- **Fix.** `PostOrder.limitFrontier` removes what is above the feed's end.
- **Cost.** The draft has replaced the last pruned message in the frontier, so later posts no longer name that one.
- **Test.** `FrontierTest#postNamesNoDroppedDraftOfPrunedFeed`.

# outvoted_floor_order

- **Found by** the floors tester, a model, on 1b659fa6.
- **Effect.** A live post was delivered in the middle of its older history.
- **Cause.** A refuted pruned floor stayed attachable during the fetch.
- **Fix.** Successors wait until the floor is closed or pruned again. See [floor-reasons.md](../../decisions/floor-reasons.md).
- **Test.** `FloorReasonTest#appendsNoLivePostBeforeHistoryThatHolderHasShownToBeOwed`.

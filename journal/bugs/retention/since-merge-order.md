# Since merge order

- **Found by** a tester, a model: `scripts/bugs/order/since_merge_order.py`. A reader with `since` appended the post that
  merges two branches before the posts of the fork.
- **Cause.** As in [journal/bugs/retention/since-fork-device-order.md](since-fork-device-order.md), in the log's check of a dependency on another branch.
- **Fix.** `RangeVerifier` blocks such a range while the branch is missing and its timestamp shows that no floor covers it. Under retention,
  and for a header without timestamps, it does so only while a peer offers the branch's head: a pruned branch never arrives.
- **Cost.** The merging post waits for a holder of the fork, as it does without `since`.
- **Test.** `FrontierTest#appendsMergeAfterForkWithSequenceNumbersBelowFloor`.

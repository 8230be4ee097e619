# Plan: two wrong answers of the histories with budgets

Both are faults of the product, and the model is unchanged. `git am journal/plans/budget-seeds.patch` applies one commit for each, with its test,
its journal entry and the removal of its known issue. Then delete this file and the patch.

| Seed | Cause | Fix |
| --- | --- | --- |
| 3000000401332, `device_order` | Read errors made the author's log count its feed as lost. A post in another channel named that feed's draft with the bound 1, not 55, and did not mark the bound as uncertain. A cache took it for an evicted message. | A feed's end is unknown after damage, as after a start. |
| 3000000400663, `page_disagreement` | An author that was not caught up selected a post's clock at signing, pushed it, lost power, and signed it again with another clock. A paused device had only the later copy. | The clock is durable in the outbox before signing, as a ciphertext is. |

## Run, with the patch
All histories are simulated.
- Both new tests in `BudgetHistoryTest` fail without the fixes and pass with them. The first checks the signed dependency, not a stream's order.
- Both seeds pass. With only the first rule added to the old build, 3000000401332 signs the bound 55 and delivers in order.
  The second fix changes timing, so its seed proves little; its test is the evidence.
- The fast suite passes, except `SaturatedUplinkTest[0, SYMMETRIC]`, which fails with the same count without the patch.
- `LostPostTest` and `PrivateDraftBarrierTest` pass, and so do 12 of 12 new seeds from 3000000920000.
  A run of 30 seeds from 3000000910000 on one core reached its timeout of 200 s without a result.

## Next steps
1. Run the other slow tests, above all `PrivateKeyDurabilityTest` and `CrossChannelEvidenceTest`, and 2,000 new seeds.
2. Measure the second fix: each batch that was posted while behind or offline costs a second write to the outbox and one more sync.
3. With the patch, 3000000401035 and 3000000401886 (`unsaved`) pass unexpectedly, presumably by changed timing. They are **not fixed**. Trace them before you apply it.

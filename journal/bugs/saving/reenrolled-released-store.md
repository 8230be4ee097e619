# A store of an earlier release was adopted by another member

Found by a tester, a model: `scripts/bugs/operator/reenrolled_released_store.py`.

A new device got a lost one's `store/` from a backup of c5910364, with the effects of [the first bug](reenrolled-store-false-saved.md).

**Cause.** That fix gave a store without `member-ID` to whoever opened it first.

**Fix.** Such a store belongs to the author that its watermarks name, which every release has written. One that names both members has already
been in use, and is accepted. One without any saved post names nobody, so its drafts are still signed by the new member.

**Test.** `StoreOwnerTest.refusesEarlierStoreWhoseWatermarkNamesAnotherMember`.

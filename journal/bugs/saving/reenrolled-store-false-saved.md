# A new member took over the store of another

Found by a tester, a model: `scripts/bugs/operator/reenrolled_store_false_saved.py`.

After `identity/` was deleted and enrolled again, a keyed post was `saved` without being published, and other posts stayed `stored`.

**Cause.** The outbox, the holders and the watermark are the old member's, and nothing in `store/` named it.

**Fix.** `StoreOwner` creates the empty file `member-ID`, and a node refuses a store with another. Discarding the old member's values was
rejected, because its unsaved posts cannot be replaced. An older store is [known by its watermarks](reenrolled-released-store.md).

**Test.** `StoreOwnerTest.refusesStoreOfAnotherMember`.

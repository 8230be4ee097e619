# Many lost posts never released

- **Found by** a tester, a model. A device loses its store with over 4,096 unsaved posts that its saved posts in another
  channel follow; it never releases the readers.
- **Cause:** DependencyAuditor.addDependency keeps the newest 4,096 unresolved dependencies of a channel and drops the oldest. The release
  therefore omits the oldest lost posts, and the first message that names one holds all later ones of its author. Nothing examines the
  recovered messages again, so only `baltic release` on every reader ends the hold.
- **Fix:** The limit is 32,768 for all channels, and a statement releases 4,096. More lost posts still need `baltic release`: one state
  value and one signer's quota hold no more.
- **Cost:** Up to 500 KB of state.
- **Test:** `RecoveredOrderTest#releasesMoreLostPostsThanOneStatementHolds`, and `scripts/bugs/record/many_lost_posts_never_released.py`.

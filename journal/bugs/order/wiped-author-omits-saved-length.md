# A post after the loss of the store overtakes a post that only a saved length covers

- **Found by:** The order tester, a model: `scripts/bugs/order/wiped_author_omits_saved_length.py`.
- **How it showed:** The author was `behind` in `jobs`, and its next post in `notes` preceded the missing, saved job in a device stream.
- **Cause:** The recovered header named the job as unsaved, and a statement recorded its save. Only dependencies marked as saved became `EvidencedHeads`.
- **Fix:** `RecoveredDependencies` stores the missing dependencies of recovered headers. Posts follow the highest one of each open channel that a saved length covers.
- **Rejected, by reasoning:** Following every unsaved dependency. A lost post would then hold all later posts until its release, and be marked as saved.
- **Cost:** A new state value, `recovered-dependencies`. Readers of both channels hold the post until a holder returns.
- **Limits:** It keeps the 16 highest unsaved dependencies of a channel. A saved message that no recovered header names has no known tag, and can still be overtaken.
- **Tests:** `RecoveredOrderTest#postDependsOnMissingMessageThatASavedLengthCovers`; `#postOmitsLostMessageThatARecoveredHeaderNames` is its control.

Superseded by [whole-frontier drafts](../../decisions/whole-frontier-drafts.md).

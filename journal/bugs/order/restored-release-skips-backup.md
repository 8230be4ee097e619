# A release omitted saved predecessors, and stopped a non-member

- **Found by** testers, models: `scripts/bugs/order/restored_release_skips_backup.py` and `record/non_member_ignores_release.py`.
- **Cause.** `DependencyAuditor` kept one first new sequence number for each channel, also across restarts and in backups, and every release
  named only the messages below it. A post that a failed sync refused had the same effect without a restore. Separately, `StoreStreams`
  tested only one of a release's offsets for whether a non-member can read it.
- **Fix.** Each unresolved dependency has its own bound. Every offset is tested, and an unreadable one still follows its readable predecessors.
- **Cost.** One release statement for each distinct bound. The stored format is unchanged, and releases that were signed earlier stay as they are.
- **Test.** `RecoveredOrderTest`, `LostPostTest`.

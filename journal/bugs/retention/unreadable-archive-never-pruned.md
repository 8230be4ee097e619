# An archive with a bad sector was never pruned

- **Found by** a tester, a model: `storage/unreadable_archive_never_pruned`. Expired messages stayed on the disk.
- **Cause.** A pruning fails on an unreadable message until that counts as lost, after 10 s. The pruner closed the archive after 5 s.
- **Fix.** A pruning that fails during the opening check stays pending, which keeps the log open, and is repeated after the check.
- **Cost.** Such an archive stays open until it has been read once.
- **Test.** `ReadErrorTest.pruningContinuesOnceUnreadableMessagesCountAsLost`.

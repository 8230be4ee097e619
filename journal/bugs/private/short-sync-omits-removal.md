# A removal stayed on the administrator's phone after a successful sync

Found by a tester, a model, on 3c98c371 (`clients/short_sync_omits_removal`). The phone removed a member, synced and disconnected. The removed member read the next post.

**Cause.** `syncChannels` counted only posts. Statements spread by comparison alone, nothing acknowledged them, and `remove-member` confirmed only the local write.
If no carrier was online, nobody was recruited for them either.

**Fix.** `StatementSaver` collects three acknowledgements of own statements, and recruits for them. `syncChannels` and `remove-member` wait for it. See [the design](../../decisions/safe-to-close.md).

**Cost.** One request, sync and signature at each peer for each own change. `remove-member` exits with 1 offline, and in a deployment of fewer than four devices.

**Test.** `ShortSyncTest.removalReachesTheAuthorsBeforeTheSyncCompletes`, `offlineRemovalIsSavedAtRecruitsAfterARestart` and `policyIsUnsavedUntilThreeOthersHaveIt`.

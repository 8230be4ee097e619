# A phone that synced and lost its store released a saved post

Found by a tester, a model, on 3c98c371 (`order/short_sync_releases_saved`). Readers got the post's successor in another channel first.

**Cause.** `LengthPublisher` waits a second for a post to carry a saved length. The sync returned before that, so the statement was signed offline.

**Fix.** Once its posts are saved, a sync signs the waiting lengths, and `StatementSaver` collects three acknowledgements for them.

**Cost.** A comparison of statements and a round of acknowledgements, in a sync whose posts named an unsaved post in another channel.

**Test.** `ShortSyncTest.savedLengthsReachTheHoldersBeforeTheSyncCompletes`.

# An unreadable roster file stopped private posts

Found by the private channels' tester, a model (`storage/bad_roster_sector_blocks_private_posts`).

**Symptom.** With a bad sector in `identity/private-channels/ID`, a device never posted or acknowledged in that channel again.

**Cause.** The file must be read before it is rewritten, and nothing ended the retries.

**Fix.** After 10 s of failed reads it is renamed to `ID.unreadable-TIME`, and a new one is written from the store.

**Cost.** If the store is lost too, the device has only what its peers know, as without the file. An unfollowed channel's name is lost until it is followed.

**Test.** `PrivateKeyDurabilityTest#unreadableRosterFileIsKeptAndReplaced`.

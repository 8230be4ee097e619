# A post that was pruned while damaged was delivered again

Found by the random histories, which models wrote (seed 3000043001314). The author signed the post again after a restore, and the device delivered it twice.

**Cause.** A tombstone hashes the payload, which was unreadable.

**Fix.** The index still has the post id's low half, and the message's term of the prefix hash, which covers the author, the id and the payload's checksum. These 64 bits become a row.

That seed had stopped failing before this fix, as other changes moved its timing, so a directed test replaces it.

**Cost.** A checksum and one more search when a log with tombstones checks a post. **Test.** `CacheTombstoneTest.deliversNoRepeatOfPostThatWasPrunedWhileDamaged`.

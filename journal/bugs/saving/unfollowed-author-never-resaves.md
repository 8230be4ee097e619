# Posts in an unfollowed channel were never saved again

A tester, a model, found it, with `scripts/bugs/operator/unfollowed_author_never_resaves.py`. With three
replacements online, the author did nothing about its revoked holders, and retiring it lost the posts.

**Cause.** Only an open channel looked at its holders, and no revocation opened an archive.

**Fix.** Closing a channel records the holders of its own heads in `ArchiveHolders`; carrying it deletes the record.
`ChannelTable` opens, one after another, the archives that have no record or a revoked holder, and carries those with unsaved
messages. Until a log is open the status lists it in `uncountedChannels`. The rest is in
[journal/bugs/saving/retire-after-holders-revoked.md](retire-after-holders-revoked.md).

**Cost.** Each archive is opened once after the upgrade. A channel that is carried again fetches what it has missed.

**Rejected.** Trusting the watermark of a closed log misses a stale one. Opening every archive at each start reads them all. A
status that waits for the openings would hang during a rebuild.

**Test.** `SaveCoverageTest.savesAgainInUnfollowedChannel` and `checksArchiveOnceItsLogOpens`.

# A restored private post was saved without its key

Found by a tester, a model (`operator/hot_backup_private_draft`).

**Symptom.** A backup of a running node had a ciphertext in its segments, but not that post's epoch. After a restore and a removal the post
was `saved`, and nobody could read it.

**Cause.** The epoch was created at encryption, after the other files had been copied. The required statements came from the outbox's
copy of the post, although the log's copy was the one that got saved.

**Fix.** Accepting a post creates its epoch, so a backup with the draft has it. The required statements come from the logged copy, and
nothing is saved while its epoch is unknown.

**Later.** A roster change during the copy is [a bug of its own](lost-epoch-blocks-channel.md).

**Test.** `PrivateKeyDurabilityTest#backupWhoseSegmentsAreNewerHasTheKeyOfItsDraft`, `#loggedPostWhoseEpochIsLostIsSavedWithAReadableReplacement`.

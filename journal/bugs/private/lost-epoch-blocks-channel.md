# A logged post under a lost epoch blocked its channel

- **Found by** a tester, a model (`operator/hot_backup_roster_change_blocks_channel`). After the restore of a backup that spanned a removal, no later post of that author was saved or read.
- **Cause:** the segments had the ciphertext, and nothing had its epoch. Readers drop a second message with the same post id.
- **Fix:** the author publishes the outbox's new ciphertext in `PostReplacements` statements, which holders must have, and readers decrypt it in place of the logged one.
  If the outbox lacks the post, the author confirms the loss on request (`LostEpochs`), and readers get `unreadable` with a cursor.
- **Cost:** the post's size in permanent statements. Release 0.2.0 ignores them and waits as before.
- **Remains:** if the restored outbox has only the lost ciphertext, no plaintext exists, and the post stays `stored` with its successors (`#postIsSavedAfterAStoredCiphertextWhoseEpochIsLost`).
- **Test:** `ReadablePostTest#loggedPostsWhoseEpochIsLostAreReadInOrder`, `#streamReportsALoggedPostWhoseEpochAndDraftAreLost`.

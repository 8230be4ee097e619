# A bad sector in `outbox` or `state` prevents a start

- **Found by** the storage tester, a model, as a known issue. `storage/bad_outbox_sector_stops_node` shows it: the only holder exits, and its
  intact log reaches nobody until the operator moves the file away.
- **Cause.** The store opens only after it has replayed both files.
- **Attempt.** A patch, since deleted, retries for 10 s, and then starts with a copy whose unreadable sectors are zeros.
  It keeps the original, and a later start that can read an outbox adds its unsaved posts. The script passed with it.
- **Why it was withdrawn.** The tester of fixes, a model, showed two worse bugs in it, each in two of two runs. After a read error during
  one start, the author signed its posts in the order 1-3, 9-12, 4-8, for every follower (`storage/outbox_read_error_reorders_posts`).
  `UNSAVED` was 0 with five stored posts in the unreadable file (`storage/unreadable_outbox_shows_zero_unsaved`). By reading, it also never
  restores the values of `state`, which include revocations. The refusal to start loses nothing, and is the documented behavior.
- **What a fix needs.** A mode that serves logs, but signs no post and no release until the file is readable or the operator abandons it.
  Without `state`, that mode could still serve a revoked device.
- **Why the patch cannot be finished.** `bad_outbox_sector_stops_node` and `unreadable_outbox_shows_zero_unsaved` both lose the first sector of
  `outbox`. It has only saved posts in one, and unsigned drafts in the other, and no other file reliably tells which. The first requires a new post
  to be published; in the second, that would overtake the drafts. Only a second synced copy of both files satisfies both. That changes the format,
  hot backups and the erasure of pruned payloads, and was not built.
- **Why no mode that only serves.** Pruning, the watermark, releases and the unsaved counts each take an empty outbox as proof that all own posts
  are saved or lost. A missed guard in one of them would lose data, which the refusal does not. docs/operations.md has the manual remedy.
- **Smaller changes, rejected by reading.** Emptying `outbox` at a clean stop helps neither after a kill nor for `state`. Retries at the start
  help only with a transient error, which a second start already survives.

Fixed by the [read-only store](../../decisions/read-only-store.md).

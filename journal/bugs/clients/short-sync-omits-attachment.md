# A sync succeeded while an attachment was unsaved

Found by a tester, a model, on 3c98c371 (`clients/short_sync_omits_attachment`). Readers got the post, and could not get its attachment.

**Cause.** The result counted only the outbox. By reading, it also omitted posts that waited in `PostQueue`, and running puts. docs/android.md let the app stop once `getStoredPosts()` was empty.

**Fix.** `ShortSync` counts unsaved attachments, and `PendingWrites` counts each write from its call until the store has it. The recipe checks `isComplete`.

**Cost.** A sync lasts as long as the upload, up to its timeout.

**Test.** `ShortSyncTest.attachmentIsSavedBeforeTheSyncCompletes`.

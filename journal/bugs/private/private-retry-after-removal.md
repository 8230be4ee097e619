# A retry of a saved private post was refused

Found by a tester, a model (`access/private_retry_after_removal`).

**Symptom.** A removed member retried a keyed post, and got 403 although the post was saved.

**Cause and fix.** `PrivateChannel.sealDraft` checked the membership before anything looked up the post id. It now checks only
for a new id.

**Test.** `PrivateKeyDurabilityTest#retryOfASavedPostSucceedsAfterARemoval`.

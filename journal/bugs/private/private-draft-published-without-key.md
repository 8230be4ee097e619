# A draft was published under its device-only key

Found by a tester, a model (`access/private_draft_published_without_key`).

**Symptom.** An author had unfollowed with an unsent post, and its roster file was damaged. The draft was saved, and stopped every stream.

**Cause.** Only the name in that file marked the channel as private, and one missing byte discarded the whole file.

**Fix.** A private draft has `keyEpoch=1` in the outbox, and no post with a key epoch is sequenced without its channel's name. The name is
read by itself and checked against the file's name, so damage after it does not lose it. Readers skip another author's draft,
which an earlier build may have published.

**Cost.** If the name is lost, the post waits until the device follows again. A draft that an earlier build stored has no mark.

**Test.** `PrivateKeyDurabilityTest#draftIsNeverPublishedWithoutItsChannelsName`, `KeyDistributionTest#draftOfAnotherAuthorIsInvalid`.

# An appointment blocked a stream at an omitted member's epoch

Found by a tester, a model (`access/appointment_blocks_stream`).

**Symptom.** The new administrator waited for the key of an online member's saved post.

**Cause and fix.** A grant is accepted only for an epoch of a listed creator, and the appointment had unlisted it. It is now a
former member: [journal/bugs/private/appointment-drops-saved-posts.md](appointment-drops-saved-posts.md).

**Test.** `RosterChangeTest#omittedMemberKeepsItsPostsAndEpochs`.

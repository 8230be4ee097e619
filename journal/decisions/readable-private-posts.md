# Readable private posts

**Problem.** Eight scripts showed saved private posts that a member could not read, that a stream skipped silently, or that were never sent.

**Rule.** All that a member needs to read a post is saved with it. No stream skips a message silently unless it is invalid or released, and no restart repeats a wait.

The options below were compared by reasoning; only the chosen ones were built. With them, a post in connections of 6 s is saved in the second, against never in twelve.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When does a reader get `unreadable`? | After the timeout and the administrator's confirmation, and only if a readable message follows. | At the timeout alone: it ends open streams that gain nothing by passing the last message. Deleting `SkipConfirmations`: members of 0.2.0 wait for them. |
| More than 1,024 required statements | Ask only peers with an equal statement hash, as `StatementSaver` and `CopyTracker` do. | Pages in requests without positions, the first design: an acknowledgement does not name its request, and 0.2.0 keeps only the last deferred one. |
| A logged post under a lost epoch | A statement with the new ciphertext, encrypted under the logged payload so that retention still ends it. | A second message: every store drops it as a repeat, so the store and all streams would change. Deriving the epoch again from the header's roster version: it works for one lost change only. |
| Short connections | None. Adding up the time since the draft [caused a leak](../bugs/private/short-connections-never-send.md), and is undone. | Trusting the administrator, which may have been replaced. The counter of `PrivateDraftBarrier`: it would credit a later draft with an earlier one's time. |
| Credentials of an appointment | In its text, so that library users get them too. | A second request: a crash between the two leaves the appointment without them. |

**Not built.** A status field by which a carrier reports its own 8 s online, which would also remove the wait after each start. Ending `CredentialGrantDelay` at a post of the signer.
Marking the posts from a readmitted member's absence as backfill.

# Deleting only what has ended, or what three linked members hold

**Problem.** Ten scripts showed deletions, or refusals to supply, that rested on a proxy: a stored proof of a shorter policy, an archive's own policy, an acknowledgement from a
closed link, the version vector, and `isLimited`.

**Rule.** A device deletes a message only if the current policy has ended it, or three members that are linked at one time hold it.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Which pruned floors are retained | The floor's clock and the current policy. Clock 0 counts from the policy's signing. | The proof of an extension alone: earlier builds stored none. The clock alone: a post whose clock is a year ahead is copied for a year, so a floor under a day old still needs the proof. |
| A branch below a floor from peers | It stays out of the vector. A handover requests its head, and a holder [offers it](../bugs/saving/retire-omits-superseded-history.md) to a peer that polls about a later position. | The plan, to keep it as a head (by reading): a replay of the index has no policy, an own feed would look forked, and vectors would differ for as long as retention is off. |
| An archive's policy | A lookup before a due deletion, with the frame of 0.2.0. | The policy in `ArchiveVersion`: all archives of 0.2.0 would differ. |
| The lookup's end | After 3 s if all named archives and linked carriers have answered, else after 10 s. | Always 10 s (built first): `storage/unreadable_archive_never_pruned` missed its 35 s, and one JUnit test its 20 s. |
| Repeated requests | Only by a device that has a policy. | By all (built first): a member whose discovery had just timed out gave a holder without a log a stale policy, in `AttachmentSavingTest`. |
| A cache's floors | Reported only if holding times also show an expiry. | By the floor's clock, as planned: 1 of 120 histories, with all clocks 400 days ahead, lost saved posts for a follower. |
| A full table of replicas | Displace the oldest that is 15 s old and fetches no backlog. | Testing for pending acknowledgements (by reading): a busy channel always has one. |

**Wrong guesses.** I landed the lookup without running all tests of the protocol, and one failed: its fake overlay had no directory. Two of my new tests first passed without their fix:
the fake fleet's clock starts in 1970, when no message of clock 0 has expired, and the 17 authors were linked to one another. A recruited replica hid the lookup's bug among 30 devices.

**A lead that was wrong.** `isHandedOver` does not skip a log with only hidden messages: `getMessageCount` counts those too.

**Limits.** A lookup reaches the neighbors and 21 archives, so among more it can miss the only one with a later policy. A member on 0.2.0 still acknowledges a floor without a proof.

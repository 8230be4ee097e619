# A sync was complete before the device had signed a grant

Found by a tester, a model (`access/complete_sync_omits_grant`). Release 0.2.0 has it too.

**Symptom.** An administrator's phone added a member while the other member was offline. Ten syncs were complete within 1 s each, and the new member never got the key.

**Cause.** A sync counted only signed grants. This one waited for a roster check, which needs 8 s online. Another member's grant waits 0.5 to 2.5 s,
and an unfollowed channel was archived before the check.

**Fix.** A channel counts as unsaved while the device has yet to sign a grant (`PrivateChannel.hasUnsignedGrant`), and is not archived until then. A start reopens an
archive that has an unchecked addition. If no carrier is in reach, the sync saves the statements again, which recruits holders for the check. No member has to be online.
A member without a known key or credential, or with an invalid one, is not awaited.

**Cost.** The first sync after an addition lasts for the roster check, and another member's for its delay. A sync without an owed grant waits for nothing.
A start lists some keys of the state of each unfollowed private channel.

**Test.** `OwedGrantSyncTest`. Four of its cases failed without the fix; the case of a restart was added with it.

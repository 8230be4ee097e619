# A phone with only short syncs never deleted expired data

Suspected by a model from reading, and shown by a tester, also a model: `order/short_syncs_never_prune`. It applied to messages and attachments.

**Cause.** A pruning run needed 15 ticks online. Only a run stores holding times, so the messages did not even age.

**Fix.** A complete sync starts a run if the last one, whose wall time is now stored, is an hour old. A deletion must first look up the policy for 10 s,
so one sync a day waits for it, for 15 s at most.

| Option, by reasoning only | Why not |
| --- | --- |
| Delete at once after the sync's comparison | It drops the 10 s in which a returning member can supply an extension, and does not cover archives. |
| Count the ticks across processes | The run would start at a random moment of a connection, and its lookup would never end. |
| Wait in every sync | A channel that is older than its period always has a deletion due. |

**Cost.** That wait. Once an hour, a sync also writes the clock and each open channel's holding times. A device that is never online for about 12 s still deletes nothing.

**Test.** `ShortSyncPruningTest`; three of its four cases failed before.

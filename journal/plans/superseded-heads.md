# Fetch a retained branch below a floor from peers

`superseded-heads.patch` is finished. It has not landed because other changes to its files were under way.

- `ReplicaAcknowledger` fetches a position that it lacks, also below a retained floor. It acknowledges a handover only when it has checked that request's floors, and no longer on an append.
- `FloorServer` offers superseded heads to a peer that polls about a later position, and `FloorNegotiator` fetches them while the policy keeps them.
- A cache compares its holding times with the log's floor position, in place of the floor's clock.
- It removes both `@ExpectedFailure` marks from `RetainedCopyTest`.

On a slightly earlier base, the protocol's `messaging` tests passed with the first two parts, and `operator/retire_omits_superseded_history` exited with 0 with four copies.
After applying it, update "Still open" in [the bug](../bugs/saving/retire-omits-superseded-history.md) and [the decision](../decisions/retained-copies.md).

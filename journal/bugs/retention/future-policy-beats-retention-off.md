# A future version from another copy of the authority beat the end of retention

Found by a model, by reading, as the remainder of [an earlier bug](stale-policy-loses-to-future.md). `retention/future_policy_beats_retention_off` shows it.

**Cause.** The highest version applied. A version from release 0.2.0, or from a read-only or second copy of the authority, was known only through the node.

**Fix.** Each policy of `set-retention` includes a `PolicyRecord`, which names the policies that it replaces. The longest unreplaced period applies. See [the decision](../../decisions/policy-order.md).

**Cost.** One permanent statement of 110 to 320 bytes for each policy. **Left.** A device with release 0.2.0 still deletes by the highest version.

**Test.** `PolicyOrderTest`.

# A revoked or replaced administrator grants keys in a partition

The bug is open. A reader of the code, a model, found it. The administrator adds a device among devices that have all missed its revocation or
replacement, and that device reads the history.

- **No fix exists within the promises.** `PrivateKeyDurabilityTest#formerAdministratorGrantsNoKeyInAPartition` (expected to fail) and
  `#administratorGrantsTheKeyInAPartition` differ only in a call on a disconnected device. The connected devices cannot observe it, so they act alike in both.
  The first test forbids the grant, and the second requires it: an added member reads the history while another member is offline.
- **What a fix would give up:** a grant that waits for the authority needs its key at run time. One that waits for a majority of the members stops each addition while
  they are offline, and still misses a revocation at a non-member. Neither binds a modified administrator, which has the keys.

Superseded by [revocation ids](../../decisions/revocation-ids.md), which has the present rule and its limit.

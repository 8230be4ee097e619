# A node's own revocation confirmed others that it could not spread

- **Found by:** The tester of the operator's tools, a model (`operator/own_revocation_confirms_others`).
- **How it showed:** A client posted two revocations to a revoked node, the node's own last. The API confirmed both, and no member had the first.
- **Cause:** [The earlier fix](../saving/revoked-node-confirms-revocation.md) looked only at the last call, but the route reports on the whole set.
- **Fix:** The node records the size of its set whenever a peer reports an equal one. The notice of its own revocation confirms only that one more.
- **Cost:** A revoked node that has restarted confirms nothing if it knows of another revocation. Nor does one that gets its own revocation
  before a peer has reported the previous one, although that may have spread.
- **Test:** `SpreadConfirmationTest.revokedDeviceConfirmsNoOtherRevocation`.

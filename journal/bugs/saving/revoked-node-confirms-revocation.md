# A revoked node confirms a revocation that it cannot spread

- **Found by:** The tester of the library's second fixes, a model (`operator/revoked_node_confirms_revocation`). The fix of `own_revocation_reported_ineffective` caused it.
- **How it showed:** `device revoke` exited with 0 through a node that had stored the revocation offline, and was then revoked itself. No other member had it.
- **Cause:** The notice of the node's own revocation confirmed its whole set.
- **Fix:** The notice confirms only a call of `applyRevocation` that names the device itself.
- **Cost:** None.
- **Test:** `SpreadConfirmationTest.revokedDeviceConfirmsNoOtherRevocation`.

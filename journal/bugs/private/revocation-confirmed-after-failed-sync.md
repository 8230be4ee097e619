# A revocation was confirmed after its sync had failed

- **Found by** a reviewer of the code, a model. With one EIO, `device revoke` exited with 0 and rewrote nothing.
- **Cause:** the first sync's result was discarded. A second one succeeded, because Linux marks the pages of a failed sync as clean.
- **Fix:** syncs are serialized, and the one after a failure first appends the unsynced revocations again. Applying a revocation that an earlier
  process has written also appends it again, since that process's sync may have failed.
- **Cost:** one duplicate record of 84 bytes in either case.
- **Test:** `RevocationDurabilityTest#revocationThatIsConfirmedAfterAFailedSyncSurvivesAReboot`.

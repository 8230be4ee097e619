# A phone with only short syncs never read a direct message

Found by a tester, a model, on 3c98c371 (`clients/short_sync_never_decrypts`).

**Cause.** Each process began the 10 s of `CredentialGrantDelay` anew, and the sync reported `caughtUp` long before their end.

**Fix.** The result is not `caughtUp` during a delay. The part of a delay that has passed online is stored, in steps of 250 ms.

**Cost.** The sync that receives such a grant lasts 10 s. The delay makes up to 40 small unsynced writes.

**Test.** `ShortSyncTest.syncWaitsForTheDecryptionOfACredentialGrant` and `shortProcessesAddUpToTheDelayOfACredentialGrant`.

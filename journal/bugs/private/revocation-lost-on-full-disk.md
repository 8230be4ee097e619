# A revocation was confirmed without being written

Found by a tester, a model, on c5910364. `POST /v1/revocations` returned 200 on a full disk. After a restart the revoked device linked and read.

**Cause.** The failed append was ignored, and the sync of the unchanged file succeeded. The failure was not classed as a full disk either.

**Fix.** `RevocationFile.syncFile` fails with the last append's failure until an append succeeds. The revocation stays in force in memory, and is retried.
**Cost.** None. **Tests.** `RevocationFileTest.syncFailsWhileARevocationIsNotWritten` and `nodeConfirmsARevocationOnlyOnceItIsWritten`.

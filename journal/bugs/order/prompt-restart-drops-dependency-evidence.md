# A restart before the next tick drops dependency evidence

- **Found by:** The order tester, a model: `scripts/bugs/order/prompt_restart_drops_dependency_evidence.py`.
- **How it showed:** A reader that was stopped right after a header arrived was then `caughtUp` without the saved post that the header names.
- **Cause:** While the named channel had a peer, a candidate was written only by the next tick, and the header is not read again.
- **Fix:** A candidate is written at once, which survives a stop or a kill. The tick still syncs it.
- **Cost:** One unsynced state write for each header that arrives before the message that it names.
- **Limits:** The window of one second remains for a power loss, and while a channel has candidates of more than 16 authors, since each write has all of them.
- **Test:** `DependencyEvidenceTest#keepsDependencyAcrossRestartBeforeTheNextTick`.

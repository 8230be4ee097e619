# `retire` succeeded on the only copy of a revocation

- **Found by:** The tester of the operator's tools, a model (`operator/retire_loses_revocation`).
- **How it showed:** An offline node without logs stored a revocation. `baltic retire` exited with 0, and the revoked device kept its links.
- **Cause:** The command checked only posts and logs.
- **Fix:** It also waits until a linked member reports the same revocations. An empty set counts as confirmed.
- **Cost:** A node that knows any revocation needs a link to retire, and the command can exceed `--timeout-s` by 10 s.
- **Test:** `CommandOutcomeIT.retireFailsOnTheOnlyCopyOfARevocation`.

# A revocation or policy is reported as spread over dead links

- **Found by:** The operator tester, a model.
- **How it showed:** `device revoke` and `channel set-retention` exited with 0 just after the node's uplink had failed. No other member had the statement.
- **Cause:** The commands took a listed link as proof. A dead link stays listed until its timeout.
- **Fix:** They wait up to 10 s for a confirmation (`SpreadConfirmations`). For a revocation, that is a neighbor's descriptor with the same summary of
  revocations. For a policy it is the reply to a second comparison of statements, which follows the receipt of the first; equal hashes would be rare in a busy channel.
- **Cost:** Two library methods and two routes, and no change of the wire. A command waits a few round trips, or 10 s before it fails.
  Against a running node of an earlier release, it stores the statement and then fails with that node's 404.
- **Left:** `remove-member` and `set-administrator` work offline by design, and report only that the change is stored.
- **Tests:** `SpreadConfirmationTest` (simulated), and `operator/statement_exit_code_dead_links`, which fails without the fix and runs in CI.

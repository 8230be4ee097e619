# Enrollment commands succeed without their output

- **Found by:** A tester, a model.
- **How it showed:** A request, approval, revocation or policy was lost on a full disk, with exit code 0.
- **Cause:** See [the shared cause](output-failure-exits-zero.md).
- **Fix:** The same check. `device revoke` also marks the roster only after the revocation is printed or a node has it.
- **Cost:** None.
- **Test:** `CommandOutcomeIT#noCommandSucceedsWithAFailingStandardOutput`.

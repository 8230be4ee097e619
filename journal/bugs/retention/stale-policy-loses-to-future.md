# A policy from a fast clock beat the end of retention

Found by the operator tester, a model, on c5910364. A policy was signed with a clock one hour ahead. A later `set-retention --days 0`, through a follower that had missed it,
exited with 0 and lost, and every member deleted the saved messages.

**Cause.** The version was the higher of the clock and that node's version plus one. Nothing recorded what the authority had signed. Appointments had the same rule.

**Fix.** `SignedVersions` records each channel's highest version in the authority's directory before a statement is signed, for both kinds.

**Cost.** One small file for each channel. **Left.** A version that an earlier release signed, or that a read-only or second copy of the directory
could not record, is known only through the node. Refusing to sign on a read-only medium was rejected: it would prevent turning retention off.

**Test.** `AuthorityCommandsIT.laterPolicyWinsThroughANodeThatHasMissedAFutureVersion`.

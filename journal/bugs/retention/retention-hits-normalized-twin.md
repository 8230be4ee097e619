# Retention deleted the channel with the normalized name

Found by the operator tester, a model, on c5910364. A node followed a channel of 0.1.0 whose name is not in NFC, and its NFC twin. `set-retention` with the first name emptied the second.

**Cause.** The command always normalized, whereas the node prefers a followed channel with exactly the given name.

**Fix.** The command resolves the name as its node does. Without `--data` it still normalizes, and the other channel refuses that policy's signature.
**Cost.** One more status request. **Test.** `AuthorityCommandsIT.policyAppliesToTheFollowedChannelWithExactlyThatName`.

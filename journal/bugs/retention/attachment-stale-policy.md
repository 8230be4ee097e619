# Holders deleted an attachment by a replaced policy (fixed)

- **Found by:** Reading `PolicyLookup`, and then a directed test. All three holders deleted their copies.
- **Cause:** A holder without the channel's log asks each new link for the policy. A member that had missed an extension answered in its
  first second online, since it had no uncompared peer yet. It would not have pruned its own log by that policy before 15 s had passed.
- **Fix:** A log supplies its policy for attachments only after 10 s online and, in a carried channel, once the discovery has settled.
- **Cost:** A member that is online only briefly answers no lookup, so such holders prune later.
- **Limit:** If no reachable member has the extension, the earlier period applies, as for messages.
- **Wrong guess:** That a carrier which a directory names keeps the channel unsettled. An unreachable one does not.
- **Tests:** `AttachmentSavingTest#memberThatHasJustReturnedSuppliesNoStalePolicy` and `#memberWhoseDiscoveryIsIncompleteSuppliesNoStalePolicy`.

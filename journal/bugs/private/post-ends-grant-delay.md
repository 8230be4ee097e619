# A post ended the grant delay

- **Found by:** The private channels' tester, a model (`access/post_ends_grant_delay`), as a remainder of
  [`unchecked_addition_grants_follower`](unchecked-addition-grants-follower.md).
- **How it showed:** A device that posted before its addition was undone read the history.
- **Cause:** A member [ended the delay](post-during-grant-delay.md), so that it needed no epoch of its own.
- **Fix:** The post stays a draft until the delay ends. Drafts wait for at most 10 s of any 20, so a faulty member's repeated grants stop no author.
- **Cost:** If no other member is online, a post just after the first follow is `saved` up to 10 s later, which can exceed the default timeout.
- **Limit:** A digest step still ended the delay, until [a later fix](digest-ends-grant-delay.md).
- **Test:** `PrivateKeyDurabilityTest.postBeforeAnAdditionIsUndoneDisclosesNoEarlierPost`.

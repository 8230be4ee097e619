# A post during the grant delay used a key that another member lacked

- **Found by** the private channels' tester, a model (`access/post_during_grant_delay`), as a regression of
  [that delay](unchecked-addition-grants-follower.md). A member that followed later could not read the saved post without its author.
- **Cause:** the author had no key yet and declared an epoch, of which a member that has not followed gets no grant.
- **Fix:** a member ends the delay before it declares an epoch.
- **Rejected, by reasoning:** delaying the post. A faulty member could then stop all posts with new false grants.
- **Cost:** a device that posts or sends a digest within those 10 s reads the history, even if its addition is then undone.
- **Test:** `PrivateKeyDurabilityTest#postDuringTheGrantDelayUsesTheGrantedKey`.

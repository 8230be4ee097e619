# A timeout skipped a former member's saved post

Found by a tester, a model (`access/former_member_posts_skipped`).

**Symptom.** The only device with the key was removed and offline. After 30 s a member's stream passed its post, with `access=readable`.

**Cause.** `PrivateReader.isSkippable` gave up unless a present member had the key. A removed device still grants its own epochs.

**Fix.** The timeout applies only to an author that was never listed, or to a revoked one if neither a member nor an unrevoked
creator has a missing key. The wait shows as `awaiting_key`.

**Cost.** A removed member that withholds a key needs a release or a revocation. No timeout can replace that. Up to the creator's
return, the reader in the test has exactly the statements and messages that it would have if the creator withheld the key. A rule
that ends the wait in that case also skips the saved post in this one.

**Test.** `PrivateKeyDurabilityTest#streamWaitsForTheKeyOfAFormerMemberThatIsOffline`.

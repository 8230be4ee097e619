# A sole member's addition spread without the key

- **Found by** the private channels' tester, a model (`access/addition_spreads_without_key`), as a regression of
  [the roster check before a grant](undone-readmission-grants-key.md). A sole member reconnected, added a device and was lost 4 s later. Nobody could read its saved post.
- **Cause:** the grant waited 8 s for the check, and the addition did not.
- **Fix:** while no other member can have the key, the grant to the credential is signed with the addition again. A removal withdraws that kind, so an
  addition that is undone offline still discloses nothing.
- **Cost:** a replaced administrator that knows no other member with a public key gives the keys that it has to the device that it adds. It cannot tell
  that case from the loss, which is worse.
- **Tests:** `PrivateKeyDurabilityTest#soleMembersAdditionCarriesTheKeyInAShortConnection`. `#soleMembersAdditionOfAFollowerThatIsUndoneOfflineGrantsNoKey` guards the earlier fix.

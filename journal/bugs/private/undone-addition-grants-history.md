# A device that was added and removed at once read the history

- **Found by** the record tester, a model, with `access/undone_addition_grants_history`, as a regression of the credential grants.
- **Cause:** `add-member` signed a permanent grant for the device's credential, which spread after the removal too.
- **Fix:** the signer replaces its credential grants for former members by empty statements. A grant has the roster's version, so a new
  addition replaces the empty one.
- **Limit:** a modified carrier that received the grant while it was a member can keep it, as it could have followed then.
- **Test:** `PrivateKeyDurabilityTest#removalWithdrawsTheGrantForACredential`.

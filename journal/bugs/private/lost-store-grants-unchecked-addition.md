# A lost store ended the wait before a grant

- **Found by** the private channels' tester, a model (`access/lost_store_grants_unchecked_addition`). A replaced administrator added a former member
  offline and lost `store/`. That device read a post from after its removal.
- **Cause:** the marker of an [unchecked addition](undone-readmission-grants-key.md) was only in the store, while the roster file restored the addition and the keys.
- **Fix:** each own addition that only the file has, and whose device lacks a grant, is unchecked. A first attempt marked all of them. The
  administrator then counted as a sole member, and granted the key to the credential.
- **Cost:** after a lost store, the administrator's grants wait for a roster check.
- **Test:** `PrivateKeyDurabilityTest#replacedAdministratorGrantsNoKeyAfterTheLossOfItsStore`.

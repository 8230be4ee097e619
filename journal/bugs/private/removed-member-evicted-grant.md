# A removed member lost its keys with its store

Found by a tester, a model (`access/removed_member_evicted_grant`).

**Symptom.** After 700 rotations a removed member lost `store/`, and could read nothing of what it had read.

**Cause.** Its grant had been evicted everywhere, and its other copy of the key was in `channel-ID/state`.

**Fix.** The file in `identity/private-channels/` also has each granted key, encrypted under a key that derives from `device.key`. Opening
a channel copies the keys from `state`.

**Cost.** 76 bytes for each granted key.

**Test.** `KeyDistributionTest#formerMemberKeepsItsKeyAfterTheEvictionOfItsGrantAndTheLossOfItsStore`.

# `unchecked_addition_grants_follower` (open)

- **Found by:** The tester of the second private-channel fixes, a model.
- **How it showed:** A sole member adds a device offline, and removes it 3 s after connecting, before a roster check; that device reads the whole history. The device, which follows the channel already, has access=removed and reads ['secret']. The control run removes it while offline.
- **Cause, by reading:** Since 204ea620, PrivateChannel.publishCredentialGrants waits for no roster check, and a follower opens the grant before its withdrawal.
- **Origin:** The fix of `addition_spreads_without_key`. It stays, because that bug lost saved posts.
- **Fix:** None has been tried. The tester proposes: Wait for the roster check if the added device follows already, since it then needs no grant to its credential.
- **Test:** The script `access/unchecked_addition_grants_follower`, an expected failure.

# A holder without its state files served an unreadable post

Found by a tester, a model (`access/private_holder_lost_state`).

**Symptom.** The only returning holder had its log but no `state` files. The member got the ciphertext, and waited for the key for ever.

**Cause.** A non-follower kept the roster, epochs and grants only in `channel-ID/state`.

**Fix.** `StatementCopy` writes all private statements to `identity/private-channels/ID` before a holder acknowledges, and adds them to
the set whenever the channel opens. A returning holder necessarily has `identity/`. Statements in the log would have changed the
segment format, and retention would have removed them. Older files are read as they are, and are completed from `state`.

The copy follows later statements within a second. A message that is saved again before a due rotation requires the newest epochs;
it used to require none (`KeyDistributionTest#holdersNeedTheLastKeyWhileARotationIsOutstanding`).

**Cost.** A holder rewrites and syncs that file after each roster change, rotation or grant. A device that cannot write `identity/`
acknowledges no private post. An upgraded holder writes its copy when it next opens the channel.

**Test.** `PrivateKeyDurabilityTest#holdersThatHaveLostTheirStateFilesStillServeTheKey`.

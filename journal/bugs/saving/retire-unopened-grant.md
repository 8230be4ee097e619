# Retiring the only recipient of a grant, which had never followed, lost the key

- **Found by** a model, by reading, and shown by the tester of the operator's tools, a model: `operator/retire_unopened_grant`. The creator was lost,
  `retire` exited with 0, and the remaining member stayed at `awaiting_key`.
- **Cause.** `PrivateChannels.areKeysShared` was true for every channel whose name the device did not know.
- **Fix.** `UndecryptedGrants` applies the follower's rule to each grant for the own credential: every member, or a holder that has followed, must
  have that epoch or one that links it. The roster takes the grant's signer for the creator, whom only the name identifies.
- **Cost.** Such a device's `retire` waits until a follower with the key is online, or the member without it is removed or revoked, or both have followed.
  Any member can sign statements that cause this wait; they give no access.
- **Limit.** A recipient that holds no log of the channel does not know of its grant, so its `retire` does not wait.
- **Test.** `UndecryptedGrantTest`; its expected failure is the limit.

[A grant for every member](../../decisions/grant-for-every-member.md) supersedes the costs and limits above.

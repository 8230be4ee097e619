# A follower decrypted a grant before its withdrawal

- **Found by** the tester of the second private-channel fixes, a model (`access/unchecked_addition_grants_follower`). A sole member added a
  follower offline, and removed it 3 s after connecting, before a roster check. The device read the whole history.
- **Cause:** since [the key travels with the addition](addition-spreads-without-key.md), the grant to the credential waits for no roster check,
  and its recipient decrypted it at once.
- **Fix:** the recipient decrypts such a grant only after it has had it for 10 s (`CredentialGrantDelay`), so a withdrawal within the signer's 8 s comes first.
  Meanwhile it reports `awaiting_key`, and its streams skip nothing. The ordinary grant after the check is not delayed.
- **Rejected, by reasoning:** a wait at the signer, as the tester proposed. A signer that is lost during it leaves saved posts unreadable, which
  `#soleMembersAdditionCarriesTheKeyInAShortConnection` forbids.
- **Cost:** a first member that gets no ordinary grant reads 10 s later. A restart during that time repeats the delay.
- **Limits:** like the withdrawal itself, this binds only an unmodified, upgraded recipient. A removal that does not reach it within the 10 s is too late, since
  it cannot tell that from the signer's loss.
- **Test:** `PrivateKeyDurabilityTest#soleMembersAdditionThatIsUndoneBeforeARosterCheckDisclosesNoPost`.

[A grant for every member](../../decisions/grant-for-every-member.md) supersedes the costs and limits above.

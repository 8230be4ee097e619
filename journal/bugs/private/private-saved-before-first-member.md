# A post from before the first addition was lost with its author

- **Found by:** The private channels' tester, a model (`access/private_saved_before_first_member`).
- **How it showed:** The sole member of a channel saved a post, added a member, and lost its device before that member had followed.
  The member stayed at `awaiting_key`.
- **Cause:** A grant needed the recipient's public key, which exists only once it follows. When the post was saved, its author was the
  only member, so [the wait for a recipient](private-saved-without-grant.md) did not apply.
- **Fix:** While no other member has followed, a member grants its keys to the X25519 form of the Ed25519 key in each added device's
  credential, in the same step as the addition. It takes the credential from those that it has verified, or asks the channel's carriers
  with a statement (`CredentialExchange`). An ordinary grant still follows, so a member with an earlier build reads as before.
- **Cost:** Three new kinds of statement, of about 300 bytes each, only for additions before the first follow. `device.key` now also
  decrypts directly, where before only keys derived from it did. A carrier reveals that it has seen a device.
- **Test:** `PrivateKeyDurabilityTest#firstAdditionCarriesTheKeyOfEarlierPosts`, with the credential at the author and only at the holders.

## After restarts

The credentials were only in memory, so the loss returned once every carrier had restarted during the member's absence. Each device now
stores those of 1,024 devices to which it has had a link (`StoredCredentials`), at about 130 bytes each.
`access/first_member_after_restarts` and `KeyDistributionTest#soleMemberGrantsToTheCredentialOfAPeerFromBeforeItsRestart` show it.

## What stays open

If neither the author nor a carrier in reach has the member's credential, the post still depends on its author until the member follows
(`#memberWithAnUnknownCredentialReadsASoleMembersPost`, expected to fail; `baltic channel list` marks that member). Earlier releases
stored no credentials, so that includes a device that has been absent since the upgrade.

No fix exists for a device that has never connected. Until the author is lost, the others know only its id, a hash, so nothing that they
store depends on its key. Afterwards the holders' files and the channel's name therefore let either every device decrypt, or none. The
first breaks K1.

## Rejected, by reasoning

- Never saving a sole member's post. It is lost with the device all the same, and programs that post before the first addition would
  hang, as the setup of `former_member_posts_skipped` does.
- The key under a secret from the channel's name, or under the holders' keys: a non-member could read.

[A grant for every member](../../decisions/grant-for-every-member.md) supersedes the costs and limits above.

# The device of a void addition kept posting

- **Found by** the private channels' tester, a model (`access/void_addition_delivers_posts`).
- **Cause:** the device accepted its own attestation, so it remained a member in its own roster. The others listed it as a former member, whose posts they deliver.
- **Fix:** a device is no member in its own roster once a member that it accepts has attested, and no other member attests it. Its posts then get 403.
- **Rejected, by reasoning:** skipping its posts at the readers. Its addition [may be genuine](revocation-splits-members.md), and they would then lose saved posts.
- **Cost:** in that case the device cannot post until an attestation or an appointment lists it.
- **Limit:** as with any former member, posts that it stored before it knew are delivered.
- **Test:** `RosterChangeTest#deviceWithAVoidAdditionCannotPost`.

# A private post was saved while only its author had the key

Found by a tester, a model (`access/private_saved_without_grant`).

**Symptom.** An administrator added a member, saved a post and lost its device. The member followed later, and could never read the post.

**Cause.** A grant needs the member's public key, which it signs when it follows. Holders waited only for the grants that existed.

**Fix.** `SaveTracker` requests no acknowledgement while other members exist and none has a public key. The post is still sequenced,
because a draft would also hold back the author's own device stream.

**Cost.** Such posts stay `stored` until one other member follows; `doctor` says so. Waiting for all members would let one mistyped id
stop a channel. A member that follows later still needs a key holder online.

**Test.** `PrivateKeyDurabilityTest#postIsSavedOnlyOnceAnotherMemberCanGetItsKey`.

[A grant for every member](../../decisions/grant-for-every-member.md) supersedes the costs and limits above.

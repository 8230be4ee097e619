# `release` left a private channel waiting

- **Found by** a tester, a model (`operator/release_ignores_private_wait`). The command printed "released", and the streams still waited for a lost device's key.
- **Cause:** only the call with an author reached `PrivateReader`, which ignored current members.
- **Fix:** both calls store the offset through which a member's streams skip, for one author or for all.
- **Cost:** a release without an author also skips posts whose key is merely late, unless a grant is in its delay. A new reader gets them once it has arrived.
- **Test:** `ReadablePostTest#releaseSkipsThePostOfAMemberThatIsLostWithItsKey`.

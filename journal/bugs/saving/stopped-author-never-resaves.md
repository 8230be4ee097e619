# An author that stopped at once never replaced revoked holders

A tester, a model, found it, with `scripts/bugs/operator/stopped_author_never_resaves.py`. Retiring it lost the
post.

**Cause.** The watermark is written once a second, so the next process did not know the holders, and took unknown holders for good
ones.

**Fix and cost.** See [journal/bugs/saving/retire-after-holders-revoked.md](retire-after-holders-revoked.md).

**Test.** `SaveCoverageTest.savesAgainIfWatermarkLacksTheRevokedHolders`.

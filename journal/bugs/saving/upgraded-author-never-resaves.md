# Posts of release 0.1.0 were never saved again

A tester, a model, found it, with `scripts/bugs/operator/upgraded_author_never_resaves.py`. After their holders
were revoked, retiring the author lost them.

**Cause.** The watermark of 0.1.0 supplies only a length, and unknown holders passed for good ones.

**Fix and cost.** See [journal/bugs/saving/retire-after-holders-revoked.md](retire-after-holders-revoked.md).

**Test.** `SaveCoverageTest.savesAgainIfWatermarkLacksTheRevokedHolders`.

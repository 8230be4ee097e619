# The checker counted a broken link as working after a rebind

Found by a model, in the extended random faults (seed 9043557, simulated, with some timings).

**Cause.** `LinkGraph.isBrokenByRebind` examined only links that were open at the rebind. A handshake that was in flight can replace such
a link just afterwards, with the old address. That link never carries a frame, and counted as working.

**Fix.** A link that directly replaces one from before the rebind must also carry a later frame. The product is unchanged.

**Test.** `LinkCheckTest.countsALinkThatReplacesAnotherAfterARebindOnlyIfItCarriesALaterFrame`: without the fix, an isolation of 35 s is not reported.

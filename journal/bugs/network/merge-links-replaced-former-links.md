# A member that merged two components left its own

Found by a model, when other random draws made `OverlayTest.deputiesMergeAChannelWhoseRootsNeverSearchAndKeepTheOnlyLink` fail.

**How it showed.** A deputy opened three links to the other component within 4 s. It was then above its target, and released three links to its former one.
A peer released the last of them 7 s later, and the channel was split again for 17 s.

**Cause.** The retained merge links counted towards the degree, so the older links looked like a surplus.

**Fix.** `DegreeController.findSurplusLink` does not count them. A member that has merged components keeps up to two more links.

**Test.** That test. With network seeds 1 to 16, one seed splits again without the fix, and none with it. The peers can still release all links to such a member.

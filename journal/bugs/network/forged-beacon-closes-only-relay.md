# A forged beacon closed the only relay across a partition

Found by CI: seed 9043803 of `RandomFaultRunTest` had an isolation of 34.75 s.

**Cause.** A faulty laptop was the only relay across a partial partition. Each of its forged beacons closed its link, and every tunnel through it. The seed had passed while some tunnel happened to last
long enough. The new dials of contacts changed that timing: without `needsComparison` the seed passed again, with the same closures.

**Fix.** A forged beacon is discarded, as before, but does not close the link to a member that tunnels one of the receiver's own links. A relay that forges a beacon before its first tunnel exists is still refused for 10 s.

**Wrong guess.** I first spared every link that carries a tunnel. That includes a relay's link to a forger that is only its client, and the marginal seed 124160 then failed. I did not trace that failure.

**Cost.** Such a peer can make its neighbor verify one forged beacon with each heartbeat.

**Test.** The seed. The fix also shifts its timing, and no unit test covers the rule.

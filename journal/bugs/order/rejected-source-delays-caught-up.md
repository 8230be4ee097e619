# The false head of a rejected member delayed `caughtUp` by an hour

Found by `RandomFaultRunTest`, extended seed 124160, after a change of the join's timers had shifted its events.

**Cause.** A faulty member delivered messages and announced a false head. The device then closed its link for a forged beacon, and so retained the head as that of an absent source.

**Fix.** A source that has violated the protocol loses its retained heads, as a revoked one does. They are unverified, so no evidence of a saved message is lost.
A faulty source that leaves without a provable violation is still a known issue.

**Test.** That seed.

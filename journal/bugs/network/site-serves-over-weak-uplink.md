# A site behind a satellite link filled its own uplink for other phones

Found by a model in simulated `morning-satellite`, seed 54151. A crew on 65 Mbit/s needed 77 s for a backlog of 18 s, so the downlink did not decide.

**Cause.** Five of its nine phones served phones elsewhere, with 2.3 of the uplink's 3 Mbit/s. None of them controls a queue that all fill. The round trip rose from 0.63 to between 1.2 and 1.9 s, and the downlink ran at a third.

**Fix.** A device that is catching up behind an uplink of less than 4 Mbit/s, and has a neighbor on its LAN, answers like a metered one: other sites get only what no other peer offers.

**Cost.** A phone whose only linked sources are at such a site searches for another for up to 5 s.

**Test.** `SharedUplinkTest`: without the fix, the phone serves 1 MB. [The decision](../../decisions/relay-uplinks.md) has the fleet's figures.
